# CN1: one proposal stopped every honest validator
Status: fixed

**How it showed.** Found by reading, and then shown. A proposer dated its block in the last millisecond of the year 9999. Validators that got it stopped with `timestamp … after 10000-01-01`. The block is in the consensus log, which a restart replays.

**Cause.** CometBFT dates a vote a millisecond after the block in hand, even an invalid one that it votes against. It panics on a date that protobuf cannot encode.

**Fix.** The gate refuses a block that is dated after the median of its last commit, or after the genesis in block 1.

**Test.** `TestAFalseBlockCostsOneRound`.

**Cost.** None.

Second reading: read for other dates that a liar can sign. CometBFT's median compares whole times, so none wraps round into the middle. Nothing found.
