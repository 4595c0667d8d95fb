# POST-7: a wrong provisional outcome stood for 26 blocks
Status: fixed

**How it showed.** The tests of `chaos` ran at a low priority beside all of CI, at a load of 130 on 32 cores. The audit found a provisional outcome that differed from the one posted in block 42.
That feed went on, with no reset, to a transaction that was posted in block 68. The limit is 10 s, or 25 of those blocks.

**Cause.** A follower gets transactions from Raft, and learns that an outcome was wrong only when it runs that block. Nothing bounded the distance between the two.
A feed ended only after five heartbeats in a row with *no* block run, so one block in five seconds kept it open for ever. A feed that always had something to send never looked at all.
The run's record was not kept, so we cannot prove that this is what it met. But 26 is the first block past the limit, as a feed that simply goes on would give.

**Fix.** Before each message, the provisional feed and the books' compare the last block that they were checked against with the highest that the log or the ledger has told of.
They end once that gap is over 5 s and 5 blocks, or the node has seen no block for 10 s.

**Test.** `sequencer.TestAFeedEndsWhenItsNodeRunsBlocksTooSlowly` gives a follower 4 kB a second from the ledger. Without the fix, its feed was still open 101 blocks behind in one of two runs. In the other it ended sooner.

**Cost.** Readers of a node that is 5 s and 5 blocks behind must go to another.

**Left as it is.** The audit dates what a feed shows by the block that posts it. So it would also blame a feed for a transaction that was shown in time and posted 10 s late. We have not seen that.
