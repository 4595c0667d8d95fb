# POST-7: a wrong provisional outcome stood for 26 blocks
Status: seen once, and not explained

**How it showed.** The tests of `chaos` ran at a low priority beside all of CI, at a load of 130 on 32 cores. The audit found a provisional outcome that differed from the one posted in block 42.
That feed went on, with no reset, to a transaction that was posted in block 68. The limit is 10 s.

**Guesses, both untried.** The audit dates what a feed shows by the block that posts it, so a transaction that was shown in time and posted late would look the same. Or the starved sequencer compared the outcomes late.
The record was not kept.
