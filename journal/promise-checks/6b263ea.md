# Part of the check of 6b263ea

**This was no full check.** 33 of 78 scenarios ran to their end, a few at a time on shared cores, each on a seed of its own. The host withheld up to 45% of the processor time.

| scenario | seed | broken | what was seen |
| --- | --- | --- | --- |
| `thieves` | 638890596 | NODE-2 | Three seconds after a paused validator had woken, the ledger made no block for 10 s. No ledger node warned of it. |
| `full-disks` | 88659178 | NODE-2 | Pauses of 9.9 and 12.4 s. The ledger made 0.3 blocks a second for three minutes, between the faults too. |
| `full-disks` | 88659178 | POST-4 | A sequencer that had stopped for its disk closed one request of 43,977 unanswered, 0.4 s before its exit. |
| `links` | 522459865 | NODE-2 | A pause of 12.9 s when every connection vanished, on two cores at one block a second. On six, with seed 894304935, it was 3.8 s. NODE-1 broke too, by the checker's mistake: it wanted health while its liar still played. |
| `archive` | 43035459, 663569682 | | One run ended at a slow read, and the other was stopped at block 1,600 for lack of cores. |

Starving is the likely cause of the pauses, but no control ran, so they stand.

Three of the new scenarios also ran on 80eb7e1, which has the bugs that they are for. The other six have not been seen to fail for those.

| scenario | on 80eb7e1 | on 6b263ea |
| --- | --- | --- |
| `early-turn` | POST-1, POST-2 and TURN-2 broke | held |
| `invoices` | PAY-8, PAY-14 and PAY-15 broke | held |
| `stale-quotes` | ORDER-11 broke | held |

A first try at `early-turn`, as a step of `turns` with one forced cancel a block, held on 80eb7e1 too, and was dropped.

Second reading of the judges that changed with this check. ROOT-3 follows the manual's bound for retrials only above 200 liars, and that bound is itself the open bug PR4. POST-4 excuses only a sequencer that no new connection can reach.
`idle` had been cut to two validators to finish sooner, and has its five back. A scenario is now ended as hung after 15 minutes, not 10, which judges no promise.
