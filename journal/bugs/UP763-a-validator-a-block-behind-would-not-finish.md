# UP763: a validator that was a block behind would not finish one

Status: fixed

**How it showed.** The promise check's `half-signed` stopped on it twice, and a model then staged it on real processes. Power failed with one validator a block behind, and another was lost.
`act` said to run `--finish 100` on each. The one behind would finish only 99. Told that, it paused there, block 100 was never decided, and the advice was a lossy act.

**Cause.** `Finish` took only the node's last block or its next.

**Fix.** It takes a height up to four past the node's last. Beyond that, the refusal says to let the node catch up first, and names no other height.

**Not taken.** Any height. The order also vouches for the disk until that block, so a mistyped one would do so for a long time.

**Test.** `validator.TestValidatorsThatAreABlockBehindCanBeToldToFinish` failed before.

Second reading: a validator 15 blocks behind was refused, followed the advice, and the act then lost nothing. An image that was a block old was taken, and the ledger went on.
So the order can vouch for an image up to three blocks older than before, and that rests on the owner's word as it did.
