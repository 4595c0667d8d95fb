# The full check of bf9045c

All 69 scenarios ran once on [seed 755609157](bf9045c-755609157.txt), in 16 minutes on 32 cores with `-cores 28`. **`idle` did not finish, so the checker exited with 2, which is no pass.**
167 rows held and two broke. ARCH-10 was not exercised, and the 25 that are by hand were not tried. Nothing was run again.

| row | scenario | cause |
| --- | --- | --- |
| ROOT-7, and so BRIEF-2 | `window-only` | The known issue GM1. |
| did not finish | `idle` | The checker's limit of 10 minutes, so **ARCH-10 is unjudged on this build.** |

`idle` needs about 17 blocks a second, and averaged 13. Its record was cut at 514 s, in block 6,848 of 10,000. No pause reached 1 s, and no node warned after it had started.
The cause is probably shared cores, since the load average was over 100. No control ran. [On ccf1c5f](ccf1c5f.md), with cores to spare, it made about 20 a second and held.

## A second reading of the new scenarios

A model that wrote neither read both, and parts of their records. Both held here, and judge what their rows say, with these limits.

| scenario | sound | limit |
| --- | --- | --- |
| `last-copies` | Starting the liar first loosens nothing. The scenario aborts unless the disk is full before the false batch is sealed, and then kills the other verifier. | Nothing asserts that the challenger's kill falls in the duel. Here it came 3 s after the other's, and 17 s before the win was judged. |
| `last-copies` | It aborts with no gap or under three waiting segments, so it cannot hold with nothing to judge. | The ballast is compared with the history of 60 blocks before, so one that lags would pass. As the row says, the duel need not use its room. |
| `half-signed` | Each of the four validators is needed, so a vote that was taken back would show as a block. | The ledger is watched for 4 s. The control on fd0fdb2 broke at the offer, so the checks of a cast vote have never been seen to fail. |
| `half-signed` | Here the refusal named the cast vote. | Any failing exit of `--finish` counts as that refusal. |
