# The full check of 41e154f

All 67 scenarios ran once on [seed 72463814](41e154f-72463814.txt), in 15 minutes on 32 cores with `-cores 46`. `archive` and `idle` did not finish.
156 rows held and four broke. Seven rows of ARCH were not exercised, and the 24 that are by hand were not tried.

**The cores were short throughout.** The load average was 250 to 490 for the first 11 minutes with nothing else running, and the long scenarios took two to three times as long as [on 405db29](405db29-976819768.txt).
In `faults` the ledger made 2.2 blocks a second where it should make 5. No older build was run beside it, so **whether the machine or the build is slower is unexplained.**

| row | scenario | cause |
| --- | --- | --- |
| NODE-1, and so SPLIT-2 | `faults`, `outages`, `split-faults`, `decrees` | Validators on old or empty disks were still fetching blocks after 45 s: see below. |
| ROOT-7, and so BRIEF-2 | `window-only` | The known issue GM1. |
| did not finish | `idle` | The checker's limit of 10 minutes. The ledger had made about 3,200 of the 10,000 blocks, so ARCH-10 is unjudged. |
| did not finish | `archive` | The same limit, at about block 2,100. The record was cut, and gave no verdict, so **ARCH-1, ARCH-2 and ARCH-4 to ARCH-7 are unjudged on this build.** |

## NODE-1

The four waits overlapped, between 03:12:36 and about 03:14:16, when the load average was over 400. Each node was behind, and said so. None had stuck:

| scenario | from block | after 45 s | the ledger then | voted after |
| --- | --- | --- | --- | --- |
| `faults` | 47 | 153 | 453 | 76 s, with one more restart |
| `decrees` | 21 | 138 | 191 | 57 s |
| `outages`, the slower of two | 0 | 276 | 375 | 72 s |
| `split-faults` | 0 | 417 | 527 | 55 s, with one more restart |

Just afterwards, the node of `decrees` went from block 21 to 306 in 20 s. That points to starved cores, but does not clear the row.

## The list since fd0fdb2

No row was weakened. WATCH-6, for the caps `1m`, was added and then withdrawn with those caps, for [RU92](../bugs/RU92-the-span-leaves-out-one-account.md). The manual's page of promises dropped one assumption, that the chain plays the open game.

| fix | its promise | row |
| --- | --- | --- |
| VE60 | A challenger on a pruned ledger drops no last copy, and its duel gets the ballast's room. | ARCH-9 has the first half, but `unarchived` tries neither a challenger nor a pruned ledger. **The ballast has none.** |
| VE61 | History before a gap is served, and only as a whole history would answer. | **None** for serving it. `unarchived` reads no old history while the disk is full. |
| PC13 | A request that crosses a close is answered, also by a node that fails. | POST-4. NODE-8 covers only a restart. |
| UP87 | `act --finish` takes back an offer, and never a vote. | RESTORE-4, if the signers come in that order. **None** for a vote that is cast. |
| FR1 | A roll call counts a block that is served and not yet run. | READ-3. No scenario forces that moment. |

## A second reading of changed tests

A model that wrote none of these read them, and did not run them.

| change | as strict? |
| --- | --- |
| cd13032a | Yes. Only the transport's timeout grew, and the test is of which votes are granted. |
| 5d6d16ca | Yes. One more payment parts the two requests, and every assertion stays. |
| 5cb5eae2 | Yes. The audit takes one more block only if it can fetch it, and then judges the answers from it. |
| 3d90db1f | Yes. A real validator replaces made-up statuses, and a false claim is tried too. A header that takes over 1 s still leaves the roll call short, and no known issue says so. |
| ed61fa4d | Yes. The stall must now be at the very block. |
| `TestARunningChainTakesAWidthByDecreeAndStillBeatsALiar` | **Narrower,** as the product is. It has a width of 2 for 4, and no longer raises the floor or the caps. The duel is judged as before. No test has `decree caps --caps 1m` refused; only `init` is tried. |
