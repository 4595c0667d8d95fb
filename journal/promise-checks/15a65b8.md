# The full check of 15a65b8

All 67 scenarios ran once on [seed 705642823](15a65b8-705642823.txt), in 11 minutes on 32 cores with `-cores 46`. `lost-key` did not finish.
154 rows held and 12 broke. SALE-4 was not exercised, and the 24 that are by hand were not tried.

| row | scenario | cause |
| --- | --- | --- |
| RESTORE-4 | `lost-key` | The product's: see below, and [UP87](../bugs/UP87-a-half-signed-act-blocks-finishing.md), which is since fixed. |
| POST-4, and so GATE-1 and BRIEF-4 | `full-disks` | A sequencer stopped for want of space 1.9 s after its disk had room again, and dropped two requests 0.3 s before its exit. Nothing was lost. It is like [PC13](../bugs/PC13-a-request-crosses-the-close.md#the-rest), which is since fixed. |
| ROOT-7, and so BRIEF-2 | `window-only` | The known issue GM1. |
| SALE-1, SALE-2, SALE-3, SALE-6, and so SALE-7 | `sales` | The checker's mistake. It could not read `GetWithdrawal`'s new number `transaction`, and so saw no sale. **Sales are unjudged on this build.** |
| DATA-6 | `moved` | The checker's mistake. It asked for the game while the ledger was still at the act's cut, 145. The next time that it asked, the game was the open one. |

RESTORE-1, which broke on 405db29, held.

## RESTORE-4

One of five keys was lost, and the other validators stopped at block 90. Two signed the act. The third refused, since it had cast its second vote for block 91, and named `act --finish 91`.
That succeeded on all four, but once started they made no block in 45 s, and the next act was refused too.

The two that had signed closed each connection from the two that had not, about 68 times a pair. So `--finish` probably leaves a half-signed act in force. The code was not read, and no other way out was tried.

## The list since 1ca20f5

The manual's rewording weakened no row. Two rows did change in substance: WATCH-5 now allows 36 GB where it said 32, and READ-3 of the manual has an exception for a request with `verified_height`.
The product's authors changed the judge twice, in 6d9d10f and 5831496. On reading, both are as strict as before.

Fourteen rows are new. APP-1 to APP-4, HOLD-2, LIST-8 and SET-4 are by hand, and were not tried. No new check was run against a build that has its bug.

## Trials of the new scenarios

They ran on 0c00f4b or just after, with `-rate 1500` and seed 558175685; `idle` had seed 252354269. Three drafts failed, and each was replaced by its own author, with no second reader.

| row | what the draft saw | why it was replaced |
| --- | --- | --- |
| POST-9 | The feed was silent for 3 s, and the reader left 4 s after the cut. | The promise is 5 s. The reader now stays, and wants the node to end the feed within 8 s. |
| ARCH-9 | A verifier that had stopped recording refused all history with `out_of_range`, also what it kept. | The manual promises to keep it, not to serve it. [VE60](../bugs/VE60-a-full-disk-dropped-unarchived-history.md) names that cost. |
| ARCH-9 | The history folder shrank from 1,125,653 bytes to 1,080,600. | That sum counts every file, and the archiver has scratch files; which file went was not traced. The node refilled only from block 177. The check now wants each segment's log, at no less than its size. |
