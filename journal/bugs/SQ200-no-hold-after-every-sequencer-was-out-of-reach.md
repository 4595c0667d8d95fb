# SQ200: No hold followed a time in which every sequencer was out of reach

Status: partly fixed

**Found by** a model tester, on 45d645c.

**How it showed.** For 25 s a firewall dropped all that gateways and clients sent to the sequencers, which still reached each other. No
cancel got in, and the first taker afterwards got the stale quote. The same happened when every sequencer dropped only new connections.

**Cause.** After [SQ105](SQ105-a-leader-that-could-not-be-dialled-kept-the-lead.md), a leader counted as out of reach only if a follower
could say that it did better.

**Fix.** A leader that has lost every gateway, or every knock both ways, does not count the time since then, or since its last job, as open.
That silence ends when they come back or a job comes, and only then does the hold begin. Holding during it would hold an idle chain for as
long as its gateways were down.

**A wrong first try.** It counted rounds to notice a loss. Those take 2.4 s while knocks time out, so it could take 19 s. The test caught it.

**Cost.** If the gateways are only down, and nothing is sent for 10 s, the first transaction begins one needless hold, once for each leader.
Until then forced orders, and the items behind them, wait in the inbox, at most until they are due.

**Tests.** `sequencer.TestCancelsGoFirstOnceAfterNobodyCouldReachAnySequencer` and `leader.TestASilenceIsAnOutageFromItsStartAndIsHeldAtItsEnd`.
In both of the tester's cases the taker now gets `reopening`, and the maker's cancel works.

**What remains.** A sequencer misses only gateways that it has heard since it started. So a leader that was quickly restarted during the cut
holds nothing: `TestCancelsGoFirstIfTheSequencersRestartWhileEveryGatewayIsLost` is expected to fail. The log could carry the loss, which was
not tried. A cut of clients alone looks just like an idle chain.

**Second reading.** Nothing was found in the change. It was not run again.
