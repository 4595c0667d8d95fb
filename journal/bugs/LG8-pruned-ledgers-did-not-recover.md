# LG8 (also OP2 and OP3): a pruned ledger did not recover
Status: fixed

**How it showed.** With one surviving disk that prunes, the empty nodes stayed at block 0. And if the ledger stopped at a checkpoint's height, a node that needed that checkpoint never rejoined.

**Causes.** A node took a checkpoint only once more peers than may lie had said that a block was gone, and only one could. And a checkpoint is proved by the next block's header, which needed the waiting node's vote.

**Fix.** One peer's word is enough to look for a checkpoint, since that is checked anyway. A node saves a checkpoint only once it has the next block, and fetches that block too when it takes a peer's.

**Tests.** `validator.TestOnePrunedDiskRestoresTheLedger` and `TestANeededNodeRejoinsWhenTheLedgerHaltedWhereACheckpointIsDue`.

**Not chosen.** Keeping two checkpoints, which needs a second file and a second request.

**Cost.** An encoded checkpoint stays in memory for one more block. A ledger that an earlier release left halted on a checkpoint still needs a survivor's backup on the waiting node.

Second reading: read it for mixes of old, empty and pruned disks, and ran its tests under the race detector. One failed by [DK13](DK13-a-filled-gap-called-damage.md).
