# D19: idle stakers filled the room that a defender's moves need

Status: partly fixed

Found by a reader of the design, and shown by a developer.

**How it showed.** Keys that each had a bond's worth of money, and staked nothing, kept calls waiting at a validator. It then refused a defender's backing and moves as `resource_exhausted`.
Done at every validator, that runs out its clock. The test needs 120 such keys for a room of 32 MiB. The default room takes sixteen times the calls, and one key can be eight clients.

**Cause.** Stakers share a pool equally. Among many, the share was as little as 64 KiB, and a request of moves is charged about 400. The others were within their shares, so they never made way.

**Fix.** A staker's share is at least 16 MiB. When that fills the pool, the connections with the oldest calls are closed, among the clients that hold more than an equal part.

**Test.** `validator.TestADefenderIsHeardAmongAnyNumberOfStakers`. Without the fix the backing is refused.

**Measured,** once, with one validator, the default room, 20,000 funded keys and 2 s blocks. The node and the flood shared two cores, and the limit on open files left stakers 2,500 connections.

| the flood | time until the pool had seen 900 moves, in 12 tries |
| --- | --- |
| 2,000 connections with 8 waiting calls each, which kept 451 MiB in use | 13 to 379 ms |
| 4,000 that also send forged backings and redial under new keys | 1.2 to 2.3 s in 9; in the first 3, 413 to 708 moves were unseen when the try ended after 6 s |

**Cost.** In such a flood an honest staker that has waited long on a call can lose its connection, and dials again.

**Not shown.** That a defender keeps its clock against a flood with machines of its own, which renews its calls or connections faster than the defender's requests finish.

Second reading: read, and its test passes. No flood was run against a real challenger. Its wait for the next block is a long call, so a flood that renews its calls faster than blocks come would have that connection closed first.

Since run against a real challenger and 200 liars, with one validator, a room of 32 MiB and 1 s blocks, all on two cores. 550 stakers kept two calls each waiting, and renewed them every 200 to 600 ms.
The challenger's connection was closed again and again: it used at least 19 to 56, against one with no flood. It beat every liar in three runs, and a fourth was ended unfinished after 113 blocks.
In the two runs that measured it, no move waited more than 10 blocks, and its clock was never seen below 145, from 159.

**A second way** was then found: stakers who redial past their pool's 8,192 connections get the quietest closed, and a challenger that waits for a block is quiet.
A connection for every stake would not end it, since a key keeps its standing after its money has moved to the next.

**Second fix.** A pool for stakes was weighed and not built: backing the true root costs nothing, so 20,480 stakes could fill it. A duel does cost one side its bond. So a validator counts each key's duels at each call.
A full pool closes the client with the most connections for its duels, and a quarter of its memory is shared out by duels. To beat a challenger in one duel, most of the pool's connections must be of keys in duels of their own: by reckoning, about a thousand keys with eight hosts each. Some two hundred such keys can shrink its memory to what it had before.

**Tests.** `budget.TestAChallengerInADuelKeepsItsConnectionAmongStakersWhoRedial`, `...WhoRenewTheirCalls`, and `validator.TestAChallengerInADuelKeepsItsWaitingCallsAmongStakers`. No flood was run against a real challenger.

**Third fix.** A validator asks each verifier that it lists for its challenger's key, and counts that key as in 512 more duels. `init` lists all of a cluster's.
A listed verifier that lies can give that weight to one key. `validator.TestAListedChallengerKeepsItsWaitingCallsBeforeAnyDuel` failed before.

| weighed on paper, for those that are not listed | why not |
| --- | --- |
| Room for every key that is funded now | Up to 20,480 keys need about 2 GB and as many open files, before any fetches a block. |
| Spare the oldest connections | Some hundred keys that came before the challenger's last start take all the memory that can be promised. |
| Close first at the address with most connections | One IPv6 allocation has thousands of addresses. |
| Protect a thirtieth of the keys in turn | That lands one short request, but not the blocks from which the root is worked out. |

**Still left.** A challenger that is in no duel, and is not listed, is no different from the flood. It has a window in which to land one short request, but nothing proves that it does.
`budget.TestAChallengerInNoDuelKeepsItsConnectionAmongStakersWhoRedial` is expected to fail.

Second reading of the third fix, by reading only: a stranger needs a listed key's pass, or to answer at a listed verifier's address. A faulty node that the challenger has called has a pass for its own host.
It can show that to others and get the same weight, in a share of its own, as it could for duels. That thins the other shares.
