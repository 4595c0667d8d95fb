# The check of 9d0efb5

This was the last check of release 0.4.0, by a model that wrote none of its fixes. All 78 scenarios ran once, on one fresh seed, with their files in memory. Nothing was run again.
**It is no pass:** `idle` did not finish, and 7 rows broke. Of [the other rows](9d0efb5-280993952.txt), 169 held, and 209 were not exercised. 73 scenarios finished with nothing broken.

It took 29 minutes, packed for 28 of 32 cores. The host withheld 47% of the processor time, and 37 to 56% in single scenarios. The load average was about 228, and at most 363.
A run of CI shared the machine for the first three minutes or so, and so for all of `storm`. The causes below were read from records and logs.

| scenario | verdict | cause |
| --- | --- | --- |
| `storm` | POST-4 broke | 799 requests had no answer in 10 s, and one was dropped, of 80,938. They were sent to all three sequencers while the ledger was paused, and the leader lost its quorum more than once. The scenario got 2.1 cores, where it had 4.1 on 930ef5f and held. That fits [the known issue](../storm.md) of sequencers that are short of cores. No control ran, so a regression is not ruled out. |
| `idle` | did not finish | The ledger took 866 s for the first 9,900 blocks, and the checker ends a scenario at 900 s. It was at block 10,244, and had neither judged ARCH-10 nor made its audit. |
| `no-room` | NODE-6 broke, once in 45 | A sequencer started 1.2 s before its full disk got room, could not write, and named that cause. It exited 6.5 s after the room came, and the checker excuses 6 s. From its first failed write it took 2.7 s to stop, and then about 4.5 s for its [last words](../../docs/operators/operating.md). The manual allows 5 s and 4 s for those, so the checker's limit seems to leave out the second. [SQ500](../bugs/SQ500-the-last-words-cut-off-requests.md)'s fix may have lengthened them a little. The checker was not changed, and the verdict stands. |
| `window-only` | ROOT-7 broke | The open bug GM1. |
| `restored-most` | POST-2 broke, for one transaction | **The product's fault, and new.** All three sequencers got old disks while the ledger was halted. `transfer` had sent a payment under key 1's number 13 just before. The new leader went on from chunk 549, and took another payment under 13. When the ledger resumed, chunks to 560 that were not in its log landed, evidently the lost log's, with the first payment. The second was then posted with `EFFECT_WRONG_SEQUENCE`, as number 61431. Both commands had answered that the fate was unknown, and no money moved twice. But a transaction that is accepted after such a loss can have no effect, which neither the row nor the manual allows. It is the open bug [SQ768](../bugs/SQ768-a-lost-logs-chunk-voided-a-new-transaction.md), which a test has since reproduced. |

`archive`, `censor` and `half-signed`, which had not finished on [930ef5f](930ef5f.md), finished with nothing broken. Nor did `full-disks` break again.
