# DK13: a node that was filling a gap stopped as damaged
Status: fixed

**How it showed.** `TestOnePrunedDiskRestoresTheLedger` failed once in nine runs under the race detector: a node stopped with "block 25 is missing". Nothing was lost.

**Cause.** [LG5](LG5-an-unpruned-node-deleted-its-history.md)'s fix lets a node's oldest block fall. A peer's read missed a block in the gap, the node fetched that block, and the miss was then judged by the new oldest block.

**Fix.** A miss is no damage if the block was in the gap when the read began.

**Test.** `validator.TestAGapThatIsFilledDuringAReadIsNoDamage`.

**Cost.** None.
