# PR4: retrials pass the promised bounds of a dispute

Status: open

**How it shows.** From edition 3, a dispute's bound is 9.5 days if a challenger stays, and 684 days otherwise, where 34 hours and 148 days were promised. Under a long window, [each retrial](GM200-a-crowd-outlasts-a-long-window.md) starts its 23.7 days again.
A model found it by reading: item 4 of [the contradictions](../one-list.md#the-contradictions).

It is no mere slack in the proof. In the production game, 12,000 idle stakes and 75 liars to a window held a verifier that stayed for 73,316 blocks, or 41 hours, over 103 retrials.

**Cause.** Each retrial opens a new window, so `Bounds` gives 409,302 and 29,535,690 blocks.

**What was tried.** No retrial while a backer that was there before this window stands. [The patch](PR4-one-retrial.patch) has that rule and the attack.

| | as it is | with the rule |
| --- | --- | --- |
| that attack, against a verifier that stays | 73,316 blocks | 1,418 |
| 300 random crowds, against a verifier that is up in every window | it wins all | 18 are lost |

A liar can stand throughout as well as a verifier can. A verifier that beats its table and leaves, while a liar stays, looks to the ledger just like a liar that does so while a verifier stays. So whoever is refused a retrial may be the honest one.
The brief's second promise outranks these figures, and its third asks only for a fixed bound, so the retrials stay.

**Why the second figure cannot be kept.** Each late liar must get a window of its own, or it wins against a verifier that has left. [215 in a row](GM2-crowd-outlasts-the-window.md) took 459 blocks each, so 20,480 take over 9 million.

**Weighed, and not built.** A retrial's window could last two rounds, so that to pose as unheard would cost about 900 stakes in place of 150. But a verifier would then have to stay for twice the window that the brief names.

**The judges.** Retrials had made two of them lenient. The bench's referee allowed 409,302 blocks even for 200 liars. It allows 60,748 again, and a window more for each retrial that there were the stakes to pay for.
`audit` took the ledger's word for a retrial. It now checks who can have gone unheard, the block, and the cost, and passed 800 of the simulator's. Neither notices a retrial that is owed and not given, unless a false root then wins.

**Tests.** `game.TestRetrialsKeepTheBoundsOfEdition2` is expected to fail. The judges have `bench.TestOnlyARetrialThatACrowdPaidForLengthensTheRefereesBound`, `audit.TestARetrialMustBeOwedAndPaidFor` and `audit.TestTheGamesOwnRetrialsPass`.
