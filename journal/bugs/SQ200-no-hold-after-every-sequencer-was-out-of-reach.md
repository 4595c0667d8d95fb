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

**Second reading.** Nothing was found in the change. It was not run again.

**What that left.** A sequencer missed only gateways that it had heard since it started. So a leader that was restarted during the cut held
nothing when the cut ended.

**Second fix.** A sequencer that lists gateways misses them from its start, and counts the silence from what the log last shows.
`TestCancelsGoFirstIfEveryGatewayWasLostBeforeTheSequencersStarted` waits out the hold that a slow restart gets, so it fails for certain
without the fix. Every test cluster used to list a gateway, and now only those that run one do.

**Its cost.** The needless hold also comes if gateways are listed and none has ever run.

**What remains.** A cut of clients alone looks just like an idle chain. The only rule that covers it is a hold after any 10 s with no
transaction, which would refuse every taker on a quiet chain. Clients' open feeds are no sign either, since a command's ends with it.
`leader.TestACutOfClientsAloneIsHeldToo` is expected to fail.

A hold only after steady traffic has stopped dead was weighed on paper. It would also follow the end of every busy spell, and one sender who is not cut off, such as the taker, would switch it off.
