# VE21: after a start from a snapshot, a verifier denied a dispute for good
Status: fixed

**How it showed.** A tester of the core stopped a verifier across a batch's decision, and damaged its state. It started from a snapshot with its history kept.
It then listed no disputed batch, and did not call the list partial. `quayside dispute list` said "nothing". 2 runs of 2.

**Cause.** Such a node never follows the batches up to its snapshot. Only the end of a gap supplied their stories, and its history had no gap.

**Fix.** The check of the roots that were taken on trust makes a gap wherever history has a block without the story of a batch that it decided. The refill then fills it.
Until then a list of disputed batches is partial. A node that goes back to its own final state asks for that check too, if its history lacks that batch; that case was found by reading.

**Test.** `verifier.TestABatchThatWasDecidedBeforeASnapshotStartIsNotLeftOutOfHistory`. It fails without either half. The tester's script then gave equal lists on both verifiers.
`TestABatchThatWasDecidedBeforeAReturnToTheFinalStateIsNotLeftOutOfHistory` fails if only a start from a snapshot asks for the check.

**Cost.** A second replay from block 1, during which history is short. If no ledger node keeps all blocks, the stories stay missing, and the lists stay partial.

**Not chosen.** Making the gap at the start. On a ledger that prunes, it would hide all earlier history for good.

Second reading: it held under constant polling, through twelve kills after the start from a snapshot, and after an upgrade from b792e2f. It was not tried on a pruned ledger.
