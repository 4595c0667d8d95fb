# V2: a thief could switch the `diverged` alarm off

Status: partly fixed

**How it showed.** A thief was paid under a false root of batch 1, and then backed the true root of batch 2. Every verifier became ready again, and called batch 1 final.
The same happened if one block decided both, and on a node that started from a snapshot of batch 2.

**Cause.** Only the latest final root was compared, and a rebuild took its starting state for agreed.

**Fix.** Every decided batch is compared. The first false one is written to `data/diverged`, which outlives restarts and rebuilds. From then on the node calls nothing later final, stakes nothing and serves no snapshot.
A node that starts from a snapshot checks that escrow covers the exchange's totals and unpaid withdrawals, at its start and as the roots that it took on trust are decided. The refill of history checks those roots themselves.

**What is left.** If every ledger node has pruned the false root's blocks, the source is dishonest, and the thief took no more than a withdrawal that it displaced, a new node has nothing to go by.
The ledger's state and the snapshot are then those of an honest chain, but for who was paid.

**Tests.** In `verifier`: `TestATrueRootDoesNotHideAnEarlierFalseOne`, `TestTheAlarmOutlivesARebuild`, `TestANodeThatStartsFromASnapshotSeesThatEscrowIsShort` and `TestARefillChecksTheRootsBeforeASnapshot`.
`TestANewNodeSeesATheftThatWasPruned` shows what is left, and is expected to fail.

**Cost.** An alarm that came from the node's own damaged state also stays until `data/` is deleted.

**Wrong guess.** Checking escrow only at the start. A snapshot's ledger state is from its batch's seal, which is usually before the theft.
