# The check of 930ef5f

All 78 scenarios ran on one fresh seed, with their files in memory, while the host withheld 18 to 57% of the processor time. Three did not finish, so this is no pass.
It was started by the author of some of the fixes. Another model had mended the checker, and wrote none of them.

| scenario | verdict | cause |
| --- | --- | --- |
| `window-only` | ROOT-7 broke | The open bug GM1. |
| `full-disks` | POST-4 broke, for two requests | [SQ500](../bugs/SQ500-the-last-words-cut-off-requests.md), which was fixed after this check. |
| `archive` | did not finish | Its liar had not replayed 1,700 blocks within the 20 s until its batch was final, while a store was down. It was starved, as [a control](#the-causes-and-the-mends) later showed. |
| `censor` | did not finish | The checker's own censor posted 272 chunks in 69 blocks, too few to count. |
| `half-signed` | did not finish | One validator had stopped a block behind the others, and so refused `act --finish` for their next. That was the product's fault, [UP763](../bugs/UP763-a-validator-a-block-behind-would-not-finish.md). |

NODE-2 held in every scenario. It had broken in three on [6b263ea](6b263ea.md), before [LE440](../bugs/README.md) was fixed, on other seeds.

## The causes and the mends

A model that wrote none of the fixes mended the checker, and ran these on 06d9b4d with the same seed. The host withheld 9 to 44% of the processor time.

| scenario | cause | mend | run |
| --- | --- | --- | --- |
| `full-disks` | SQ500 | None. | Nothing broke. |
| `censor` | Twice a block it sent every waiting chunk to every validator, which checked all the signatures again, and it waited for the slowest. | Each validator gets each chunk once, ten blocks ahead. | Nothing broke, with 8 chunks of 8 in a block where there had been 3.9. |
| `half-signed` | UP763 | The validators stop at most a block apart. A draft that chose the laggard's block passed, but would have hidden the bug, so it was dropped. | Nothing broke. |
| `idle` | Consensus needs about 60 ms for a block, also on idle cores, so 10,000 take most of 15 minutes. | It gets five cores. Its limit is unchanged, and is still near. | Nothing broke, in 738 s. |
| `archive` | The liar competed with eleven nodes and the checker for four cores. | It gets seven cores, and the liar runs at a higher priority. Its batch and window are unchanged. | The liar came under all three faults. ARCH-4 broke, and the run was stopped after 753 s. |

In that run of `archive`, three nodes had to fetch a volume again after the lying store, and the 45 s for it were only 200 blocks. The wait is now 450 blocks, which is 45 s on a ledger that keeps time.
The checker's store also read a whole file of 8 MB for each page that was asked for, and now reads the page. No run under full load has finished since.

The control replayed a chain with little traffic from block 1, through five nodes, of which three use the store. It ran once for each figure, in milliseconds a block.
A failing store costs nothing, so nothing is left of [GM202](../bugs/GM202-a-reader-left-the-only-sound-node.md).

| on four cores | sound | down | hanging | lying |
| --- | --- | --- | --- | --- |
| alone | 3.1 | 2.2 | 1.2 | 2.4 |
| beside 12 busy loops | 9.2 | 7.5 | 8.4 | 7.3 |

A scenario that was killed used to report "nothing broken" whatever it had found, since its record ends in half an event. The events before that are now judged.

Second reading of the mends, with no scenario run: one was looser. On a slow ledger ARCH-4's 450 blocks could pass a `status` that took up to 450 s. Over 45 s is now no pass, and over 450 blocks is broken.
The other waits that became blocks only set a scene, the censor's least rate is unchanged, and the lying store flips the same bytes. `half-signed` no longer meets validators that stop two blocks apart.
The test of a record that is cut short fails if that is not marked as no pass.
