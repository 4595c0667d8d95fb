# ER250: After a restore from one pruned disk, its snapshot was passed over

Status: fixed

**How it showed.** In a second reading of [ER112](ER112-a-deep-rollback-of-a-pruned-ledger.md), and then once on real processes. Of four pruning ledger nodes one disk was left, with a snapshot of block 75, and no verifier's. `act` accepted it. The others started from its checkpoint, with blocks from 135. No follower took the snapshot, and the ledger waited for a challenger. With a snapshot of block 150, the chain went on.

**Cause.** Followers skipped any snapshot past which more nodes had pruned than may lie.

**Fix.** They try those last, newest first, if the node that offers one says that it has the blocks after it.

**Cost.** Where no other snapshot can be had, a liar can have a follower load true but old ones.

**Test.** `verifier.TestTheOnlySnapshotIsTakenThoughTheOtherNodesHavePrunedPastIt`.
