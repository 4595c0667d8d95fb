# The check of 930ef5f

All 78 scenarios ran on one fresh seed, with their files in memory, while the host withheld 18 to 57% of the processor time. Three did not finish, so this is no pass.
It was started by the author of some of the fixes. Another model had mended the checker, and wrote none of them.

| scenario | verdict | cause |
| --- | --- | --- |
| `window-only` | ROOT-7 broke | The open bug GM1. |
| `full-disks` | POST-4 broke, for two requests | [SQ500](../bugs/SQ500-the-last-words-cut-off-requests.md), which was fixed after this check. |
| `archive` | did not finish | Its liar had not replayed 1,700 blocks within the 10 s that three windows took, while a store failed. Starving would do that, and so would a rest of [GM202](../bugs/GM202-a-reader-left-the-only-sound-node.md). No control ran. |
| `censor` | did not finish | The checker's own censor posted 272 chunks in 69 blocks, too few to count. |
| `half-signed` | did not finish | One validator had stopped a block behind the others, and so refused `act --finish` for their next. The scenario does not allow for that. Nobody has tried whether the guide does. |

NODE-2 held in every scenario. It had broken in three on [6b263ea](6b263ea.md), before [LE440](../bugs/README.md) was fixed, on other seeds.
