# SQ108: The hold after an outage ended while cancels still waited, or never began

Status: fixed

**Found by** model testers, on 80eb7e1.

**How it showed.** Takers got stale quotes in four ways: the forced cancel was behind anybody's forced order, or behind over 640 others; the
hold ran while the ledger was still starting; or an outage soon after a decree got no hold.

**Cause.** The hold ended by the clock alone. It was also left out while the ledger's own seemed to be running, which was judged from an old
height.

**Fix.** Every gap gets a hold. It lasts for its time and as many new blocks, and then until all that is in the inbox is ahead of the next
frame.

A tester then found that a halt of 10 to 19 s got no hold: the leader counted itself open for its first 10 s, even while a full backlog had
everybody refused. A gap now runs from the last block at which anybody's cancel was taken.

**Cost.** A hold is up to a block longer, and one more for every 128 forced transactions that still wait. Under edition 2 a forced order
that is ahead of a forced cancel still trades first, which is RU84.

**Test.** `leader.TestAHoldLastsUntilCancelsHaveHadTheirChance` and `sequencer.TestACancelThatIsForcedBehindAnOrderGoesBeforeTradeResumes`.
