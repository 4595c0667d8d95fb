# READ-4: a verifier that was 15 short blocks behind called its answers fresh

Status: fixed

- **How it showed.** In [a check of the promises](../promise-checks/README.md), a rebuilt verifier answered from block 416 as fresh, over 6 s after the ledger had passed it.
- **Cause.** A node allows itself three blocks or 2 s, whichever is more, and turned its lag into time by the nominal block time. That ledger ran far slower than its genesis says.
- **Fix.** The node remembers the tips that it was sure of in the last 2 s. An answer that is over three blocks behind is fresh only if it has reached one of them.
- **Tests.** In `verifier`: `TestAnAnswerFromFifteenShortBlocksAgoIsStaleOnceTheyAreOld`, `TestANodeThatLagsAcrossAHaltStaysStale` and `TestALagOfShortBlocksIsJudgedByTheClock`.
- **Cost.** With blocks under 667 ms, a node that wakes or starts is stale until it is within three blocks.
- **Wrong guess.** Timing the lag from when the node first heard of the next block. A node that has just started or woken hears of old blocks now.

The other places that turn blocks into time were read. Timers, retries and expiry err on the safe side when the ledger is slow, and most messages say "about" or "at the soonest".
`leave` gave the inbox's bound as a time, and now gives it in blocks; that wording has no test. The explorer's "in overtime for" is still blocks at the nominal rate.

Second reading: on a devnet whose 20 ms blocks took 85 and 162 ms, a verifier was paused, stuttered and killed under 5,360 reads in two runs. No fresh answer had been four blocks behind for over 1.93 s.
Left alone, it called none of 1,286 stale. The changed test has the same assertion as before. The fix was not undone.
