# V2: a thief could switch the `diverged` alarm off

Status: partly fixed

**How it showed.** A thief was paid under a false root of batch 1, and then backed the true root of batch 2. Every verifier became ready again, and called batch 1 final.
The same happened if one block decided both, and on a node that started from a snapshot of batch 2.

**Cause.** Only the latest final root was compared, and a rebuild took its starting state for agreed.

**Fix.** Every decided batch is compared. The first false one is written to `data/diverged`, which outlives restarts and rebuilds. From then on the node calls nothing later final, and serves no snapshot.
A node that starts from a snapshot checks that escrow covers the exchange's totals and unpaid withdrawals, at its start and as the roots that it took on trust are decided. The refill of history checks those roots themselves.
That check is owed in `data/on-trust`, so it also runs when history has no room for the old blocks, and the status says so until it is done.
Reads call those batches final meanwhile: the ledger has made them so, and refusing would leave a new node useless for as long as a replay from block 1 takes, or for ever on a pruned ledger.

**What is left.** If every ledger node has pruned the false root's blocks, the source is dishonest, and the thief took no more than a withdrawal that it displaced, a new node has nothing to go by.
The ledger's state and the snapshot are then those of an honest chain, but for who was paid.
No check can mend that in general: a false root that only moves money between accounts leaves a state which some honest history also leaves, and only the blocks tell the two apart.

**Tests.** In `verifier`: `TestATrueRootDoesNotHideAnEarlierFalseOne`, `TestTheAlarmOutlivesARebuild`, `TestANodeThatStartsFromASnapshotSeesThatEscrowIsShort`, `TestARefillChecksTheRootsBeforeASnapshot`,
`TestOldRootsAreCheckedThoughHistoryHasNoRoom` and `TestTrueOldRootsAreCheckedOnce`.
`TestANewNodeSeesATheftThatWasPruned` shows what is left, and is expected to fail.

**Cost.** An alarm that came from the node's own damaged state also stays until `data/` is deleted.
A start from a snapshot that it has not seen decided costs one replay from block 1, on a quarter of the cores and a second state, whatever `history_mib` says. So does the first start on an earlier release's home with a short history.

**Wrong guess.** Checking escrow only at the start. A snapshot's ledger state is from its batch's seal, which is usually before the theft.

Second reading: the alarm also ended the defence ([DF11](DF11-alarm-ended-the-defence.md)), and missed stored stories ([DF12](DF12-stored-stories-said-final.md)).
Reading found no false alarm from refunds, burned fees, a cleared outbox, quiet checkpoints, salvage, or the checkpoints of b792e2f.
Homes that b792e2f wrote, with withdrawals and deposits under way, raised none through two restarts.

Second reading: with each node a process, a watcher took a snapshot from b792e2f after a false root and two true ones. It said that they were on trust, and then raised the alarm.
It also did after a kill before the check, with `replay/`, `history/` or `on-trust` lost. A history with no room was not tried.
One case failed, in 2 runs of 2: a home on which b792e2f had itself seen those roots raised no alarm on this release, and `status` was healthy. Its whole history was taken to mean that the roots were checked.

## Keeping the evidence

A ledger node now prunes only below [a snapshot](ER112-a-deep-rollback-of-a-pruned-ledger.md) from a verifier that it lists, and takes no later one while any of them says `diverged`.
A node whose refill finds block 1 pruned replays from the oldest such snapshot, and so meets the false root (`TestALedgerThatPrunesKeepsWhatShowsATheftToANewNode`).
What is left needs ledger nodes that list nobody, or a listed verifier with a false state while the honest ones are silent, or a full disk.

**Cost.** After a false root, or one listed verifier's false alarm, nothing more is pruned until the disk is full.

**Weighed, and not built.** A certificate from a third of the validators, without which a new node calls nothing final. It trusts the same verifiers, and no chain that is pruned already could get one.

Second reading: nothing found in how the evidence is kept, by reading only. An objection is held in memory, so a ledger node that restarts must hear it again.
