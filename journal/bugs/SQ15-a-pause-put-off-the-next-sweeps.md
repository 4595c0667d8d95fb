# SQ15: a pause in a search put off the next sweeps

Status: fixed

**How it showed.** `sequencer.TestATakerGetsPastAnyWallOfEndedOrders` failed once in CI, at a load of 130 on 32 cores. A taker was `cut_short` by 2,000 orders whose dead man's switch had tripped over a block before.

**Cause.** After a search for ended orders the leader rests seven times as long. It timed the search by the wall clock, so a pause of 60 ms cost four of the test's blocks with no sweep. With 2 s blocks, a pause of a second would cost three.
In 60 runs on crowded cores, seven had such rests, of up to 433 ms. None of those fell on a taker, so we did not see the failure again.

**Fix.** A search is charged its thread's processor time.

**Another guess.** The test waited for one sequencer to reach the switch's block, which need not be the leader. In those runs no sequencer was over a block behind it, which is too little. The test now waits for all three.

**Test.** `leader.TestAPauseInASearchDelaysNoLaterOne`.

## A test with the same fault

That run of CI also failed `leader.TestTradersWithNoSpareFundsGetTheSerialOutcomes`, under the race detector. A leader makes turns only while it is busy, and the slowed test never made it so.
A sleep of 0.9 s before each request reproduces that. The product was right. The tests of turns now have a leader that forgets no load, and this one passes with the sleep.
