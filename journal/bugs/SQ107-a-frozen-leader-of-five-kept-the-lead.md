# SQ107: Of five sequencers, a frozen leader kept the lead if another was down

Status: fixed

**Found by** a model tester, on 80eb7e1.

**How it showed.** Every transaction was `unknown` until the thaw. Where a frozen leader did stand aside, `status` went on calling it the
leader.

**Cause.** It stood aside only if every peer answered and was faster. Its role came from Raft, whose main loop was stuck in the write.

**Fix.** A majority of faster peers is enough. A node that has stood aside calls itself a follower, and ends its session.

**Cost.** None.

**Test.** `replication.TestLeaderOfFiveStandsAsideThoughAnotherIsBlockedToo`.
