# Promise checks

Every run of [the checker](../../promises/README.md), the failed and unfinished ones too. Each ran as root, with links cut. The runs on b792e2f have [their own page](b792e2f.md).

| build | seed and verdicts | scenarios | took | broken |
| --- | --- | --- | --- | --- |
| 8e6fe30 | [734554112](8e6fe30-734554112.txt) | all, but stopped in the second to mend the checker | 7 min | NODE-1, RULE-1, ROOT-5 |
| 8e6fe30 | [70590220](8e6fe30-70590220.txt) | `references`, `leave` | 85 s | HIST-1 |
| 8e6fe30 | [54017359](8e6fe30-54017359.txt) | **all 24, and each finished** | 20 min | ROOT-7 and so BRIEF-2, NODE-8, NODE-2, WATCH-1, WATCH-2; 76 held and 17 are by hand |
| 9edb7da | [561836424](9edb7da-561836424.txt) | ten of the short ones | 4 min | ROOT-7, ROOT-3, and so BRIEF-2 and BRIEF-3 |
| 9edb7da | [937157194](9edb7da-937157194.txt) | `window-again` | 110 s | ROOT-3, and so BRIEF-3 |
| 9edb7da | [33488185](9edb7da-33488185.txt) | `rebuilt-challenger` | 43 s | none |
| 9edb7da | [347106656](9edb7da-347106656.txt) | `window-again` | 100 s | none |
| fc5e910 | [684514339](fc5e910-684514339.txt) | `calm` | 39 s | none |
| 494f8eb | [213089180](494f8eb-213089180.txt) | **all 26, and each finished** | 5 min | ROOT-7 and so BRIEF-2, NODE-8; 80 held and 18 are by hand |
| b570798 | [101034750](b570798-101034750.txt) | **all 26, and each finished** | 5 min | ROOT-7 and so BRIEF-2, READ-4, WATCH-1, NODE-8; 77 held, 18 are by hand, and GATE-1 was not exercised |
| 18e34f1 | 916453248; **its record was lost** | all, on too few cores; `window-again` did not finish | | ROOT-7 and so BRIEF-2, NODE-8, NODE-1; in new scenarios POST-4, and the move to the open game |
| 0cd8847 | [727265425](0cd8847-727265425.txt) | **all 37, and each finished,** `backlog` at its second try | 37 min | ROOT-7 and so BRIEF-2; POST-4 and so BRIEF-4 and GATE-1; STAKE-1, by the checker's mistake; 83 held and 14 are by hand |
| 801c493 | [727265425](801c493-727265425.txt) | `moved`, `pay`, `restored-ledger`, `leave`, `history`, `commands`, `full-keys`, and `expiring` twice | 6 min | none |
| 801c493 | [916453248](801c493-916453248.txt) | `faults`, `outages` | 6 min | none |
| 18e34f1 | [727265425](18e34f1-727265425.txt) | `expiring` twice, as a control; neither finished | 16 s | WORK-1 |
| 794b963 | [727265425](794b963-727265425.txt) | `full-disks`, `calm` | 98 s | none |
| e2817a0 | [934775344](e2817a0-934775344.txt) | **all 37, and each finished** | 8 min | ROOT-7 and so BRIEF-2; POST-4 and so BRIEF-4 and GATE-1; NODE-8; 83 held and 14 are by hand |
| 49524f1 | [222159348](49524f1-222159348.txt), parts 1 and 2 | **all 37, and each finished** | 38 min | ROOT-7 and so BRIEF-2; POST-4 and so BRIEF-4 and GATE-1; NODE-2; POST-2, by a draft of the checker |
| 49524f1 | the same, parts 3 to 7 | seven again, some on fewer cores; `rebuilt-challenger` did not finish on two | 15 min | NODE-2, on two cores |
| b917c92 | [716344742](b917c92-716344742.txt) | **all 37, and each finished** | 10 min | ROOT-7 and so BRIEF-2; NODE-1; NODE-7; NODE-8; 84 held and 14 are by hand |
| 8393355 | [716344742](8393355-716344742.txt) | `faults` and `pruned-faults`, side by side on an idle machine | 3 min | none |
| 8393355 | [913182772](8393355-913182772.txt) | **all 37, and each finished** | 30 min | ROOT-7 and so BRIEF-2; NODE-8; 86 held and 14 are by hand |
| 0cacf16 | [913182772](0cacf16-913182772.txt) | nine that touch the fixes since 8393355 | 7 min | none |
| dd883eb | [174680539](dd883eb-174680539.txt) | all 37; `decrees` was stopped by hand for lack of time, and a developer then ran it to its end | 9 min | ROOT-7 and so BRIEF-2; NODE-8; 86 held and 14 are by hand |
| 7076eea | [950603062](7076eea-950603062.txt) | **all 51;** `rebuilt-challenger` did not finish | 9 min | ROOT-7 and so BRIEF-2; 111 held and 13 are by hand |
| 3f32c8e | [270197848](3f32c8e-270197848.txt), with [the causes](3f32c8e.md) | **all 57;** `beaten-liar` did not finish | 9 min | ROOT-7 and so BRIEF-2; NODE-1; 135 held, 13 are by hand, and 1 not exercised |
| 807db0d | [672935019](807db0d-672935019.txt) | `beaten-liar`, which now sets its fees through its onlooker | 72 s | none; STAKE-4 held |
| 8660b12 | [824452750](8660b12-824452750.txt) | `decrees`, `lane`, `turns`, `upgrade`, `sales` | 9 min | none |
| a683b7e | [31640772](a683b7e-31640772.txt) | `decrees`, which no longer excuses a pause for its amendment | 3 min | none |
| 715e958 | [806970155](715e958-806970155.txt), with [the causes](715e958.md) | ten, as the new ones were written; `decrees` and `archive` did not finish | 30 min | RELAY-1, RELAY-2, RELAY-4, RELAY-5, ARCH-4, NODE-1, NODE-2; MARKET-4 and MARKET-5, by the checker's mistake |
| 405db29 | [976819768](405db29-976819768.txt), with [the causes](405db29.md) | **all 63, and each finished** | 10 min | ROOT-7 and so BRIEF-2; RESTORE-1; READ-6, by the checker's mistake; 156 held and 17 are by hand |
| 15a65b8 | [705642823](15a65b8-705642823.txt), with [the causes](15a65b8.md) | **all 67;** `lost-key` did not finish | 11 min | RESTORE-4; POST-4 and so GATE-1 and BRIEF-4; ROOT-7 and so BRIEF-2; DATA-6 and five rows of SALE, by the checker's mistakes; 154 held and 24 are by hand |
| ed61fa4 | [705642823](ed61fa4-705642823.txt) | `lost-key`, `full-disks`, `unarchived` and `rolled-back`, at 1,500 a second on eight busy cores | 6 min | none; but no act was refused and no request crossed a close, so the fixes of UP87 and PC13 were not needed |
| 3eb6238 | [557998332](3eb6238-557998332.txt) | `sales`, `long-window`, `early-200` and `lost-key`, at 1,000 a second on eight busy cores | 6 min | none |
| 1644264 | [887331126](1644264-887331126.txt) | `frozen-disks`, `no-room`, `restarts` and `restored-ledger`, in the same way | 4 min | none |
| 83cbb21 | [162937872](83cbb21-162937872.txt) | `turns`, `lane` and `relays`, in the same way. **No link was cut** in these three runs, for want of `nft` | 4 min | none |
| 41e154f | [72463814](41e154f-72463814.txt), with [the causes](41e154f.md) | **all 67;** `archive` and `idle` did not finish | 15 min | NODE-1 and so SPLIT-2, on saturated cores; ROOT-7 and so BRIEF-2; 156 held, 24 are by hand, and 7 not exercised |
| ccf1c5f | [72463814](ccf1c5f-72463814.txt), with [the causes](ccf1c5f.md) | `outages` and `faults` beside fd0fdb2; `archive`, `idle`, `unarchived`, and two new ones on seeds of their own | 33 min | NODE-1 and NODE-2, in both builds, when starved on purpose; a draft of `last-copies` did not finish |
| bf9045c | [755609157](bf9045c-755609157.txt), with [the causes](bf9045c.md) | **all 69;** `idle` did not finish | 16 min | ROOT-7 and so BRIEF-2; 167 held, 25 are by hand, and ARCH-10 was not exercised |
| 5bc8a42 | 809372909; **its record was lost** | 24 of 69, beside a run of CI | | NODE-1 and so SPLIT-2: in `more-nodes` an emptied validator was 29 blocks behind after 45 s. No control ran. |
| 6b263ea | [one for each](6b263ea.md) | 33 of 78, on starved cores | 70 min | NODE-2; POST-4 and so GATE-1 and BRIEF-4 |
| 930ef5f | [751227463](930ef5f-751227463.txt), with [the causes](930ef5f.md) | **all 78;** `archive`, `censor` and `half-signed` did not finish | 21 min | ROOT-7 and so BRIEF-2; POST-4 and so GATE-1 and BRIEF-4; 169 held, and 211 were not exercised |
| 9d0efb5 | [280993952](9d0efb5-280993952.txt), with [the causes](9d0efb5.md) | **all 78;** `idle` did not finish | 29 min | ROOT-7 and so BRIEF-2; POST-2 and POST-4, and so BRIEF-4 and GATE-1; NODE-6; 169 held, and 209 were not exercised |

The runs on 494f8eb, b570798, e2817a0, b917c92, dd883eb and 7076eea were each four parts side by side, each on eight cores of its own. A promise has its worst verdict among the parts.
On b570798, `gateways` did not exercise POST-5, which GATE-1 needs. GATE-2 held there, and POST-5 held in other parts.

A CI run shared the machine with the start of the run on 7076eea.

The run on 49524f1 had six cores. Race tests shared them for its first 16 minutes: all that it lists through `decrees`. The load average was then about 300.

The runs with seed 913182772 had eight cores of a busy machine, whose load average was mostly between 115 and 270. The checks by hand shared those cores, at a low priority.

The five rows from 0cd8847 to 794b963 had six cores of their own, on a busy machine. Those cores carried one heavy scenario or two light ones at a time, and now and then a self-test or a script.

The runs on 8e6fe30, 9edb7da and fc5e910 had five cores of a crowded machine, and the full run on 8e6fe30 was packed as if for seven (`-cores 7`). A whole CI run shared those cores during the first two runs,
and that full run's first nine minutes: all that it lists through `restarts`. The load average was between 80 and 520.

## Edition 4, as the default

The machine was shared throughout. *Starved* runs had eight cores with a load average of 100 to 200, and got about one.

| build | seed and verdicts | scenarios | broken |
| --- | --- | --- | --- |
| 5d676e9 | [769970603](5d676e9-769970603.txt) | `faults`, starved, with no link cut | NODE-1 and so SPLIT-2; NODE-2 |
| 5d676e9 | [510332421](5d676e9-510332421.txt) | `earmarks`, starved, with no link cut | READ-1 and the rows that rest on it, by the checker's mistake |
| 5d676e9 | [693825242](5d676e9-693825242.txt) | `upgrade` from 324df42, starved for most of it | none |
| 5d676e9 | [718891843](5d676e9-718891843.txt) | `halt`, `halt-3`; `expiring` did not finish | none |
| 5d676e9 | [2551635](5d676e9-2551635.txt) | `earmarks` | none |
| 5d676e9 | [335145678](5d676e9-335145678.txt) | `faults` | none |
| 5d676e9 | [801860025](5d676e9-801860025.txt) | `expiring`, mended | none |
| 5d676e9 | [483199826](5d676e9-483199826.txt) | `expiring`, patched to audit its old request's frame, with no faults after it | none |
| 5d676e9 | [140008715](5d676e9-140008715.txt) | `turns`, `expiring-3`, `references`, `early-turn` | none |
| a63728e | [762248323](a63728e-762248323.txt) | `faults` | none |
| a63728e | [443480873](a63728e-443480873.txt) | `upgrade` from 324df42 | none |
| a63728e | [986839771](a63728e-986839771.txt) | `dead-man`, `earmarks`, `lane`, `busy-leader`, `stale-quotes`, `relays`, `calm` | none |

- **The starved `faults`** made 247 blocks in 218 s, where 1,090 were due. Two validators took over 45 s to catch up, and posting paused for 9.7 s. Nothing was lost or wrong. With cores, two other seeds held; that seed was not run again.
- **The first `earmarks`** recorded a last step's hash as empty, and verifiers show it as zeros.
- **`expiring` set up no shortage of gas.** With the prices of edition 4, the frame that held the expired cancel had enough for all 200 fills. The model agreed on the posted frame. The cancel now goes a block ahead of the order.
- **POST-10 was too lenient.** Every connection to the provisional feed starts with a reset, so any later fault excused any change. The reset must now come before the feed shows anything from 10 s and 5 blocks after the posting. That still excuses a change that is close before a fault: on the starved record, the self-test missed both of its damages to POST-10. So `earmarks` now starts with twice that stretch of no faults.
- **The self-test of `earmarks`** then missed GUARD-2, since its damage changed only first operations. With that mended, [all eleven are found](self-tests.txt).
- **Changed outcomes** all had their resets. Each run's note counts them and gives the first, which was always an operation that expired. That an outage came first is not judged. A starved leader gave outcomes in only 15,355 of 89,807 receipts, and one with cores in 106,908 of 108,536.

## The fence, the marks and the staged leader

[Their own page](185eb63.md) has the promises, the causes and the tests that were changed. The last row is the last run.

| build | seed and verdicts | scenarios | broken |
| --- | --- | --- | --- |
| 185eb63 | [52291445](185eb63-52291445.txt) | `restored-sequencers`, `restored-some`, `upgrade`, `restored-most` | none |
| 185eb63 | [498748327](185eb63-498748327.txt) | `fence`, `marks`, `fence-of-five` | in `fence-of-five`, NODE-1, POST-8 |
| 185eb63 | [128956772](185eb63-128956772.txt) | `halt`, `fence-upgrade`, `outages` | none |
| de07808 | [40180149](de07808-40180149.txt) | `expiring`, `turns`, `busy-leader` | none |
| 324df42, as a control | [10893544](324df42-10893544.txt) | `fence-of-five`, `fence` | in `fence`, POST-2, for want of the fence |
| de07808 | [349166496](de07808-349166496.txt) | `overload`, `dead-man`, `busy-leader` | none |
| 324df42, as a control | [428988250](324df42-428988250.txt) | `lost-chunk` | in `lost-chunk`, POST-2, for want of the fence |
| de07808 | [22039710](de07808-22039710.txt) | `lost-chunk` | in `lost-chunk`, POST-2, for want of the fence |
| 2e78f5a | [46876014](2e78f5a-46876014.txt) | `lost-chunk` | none |
| 2e78f5a | [117701480](2e78f5a-117701480.txt) | `fence`, `fence-of-five`, `faults` | none |
| d929b0d | [566825736](d929b0d-566825736.txt) | `turns`, `busy-leader` | none |
| d929b0d | [48414278](d929b0d-48414278.txt) | `halt`, `lost-chunk`, `gateways` | none |
| d929b0d | [802562000](d929b0d-802562000.txt) | `more-nodes`, `power`, `stale-quotes`, `references`, `restored-ledger`, `lost-key`, `rolled-back`, `beside-dead`, `pruned`, `restarts`, `backlog` | none |
| d929b0d | [250104424](d929b0d-250104424.txt) | `pay`, `storm`, `one-key`, `links`, `decrees`, `cheats` | in `storm`, POST-4 |
| 324df42, as a control | [115683365](324df42-115683365.txt) | `storm` | none |
| ae4ed89 | [541381551](ae4ed89-541381551.txt) | `storm` | none |
| ae4ed89 | [171150160](ae4ed89-171150160.txt) | `halt`, `lost-chunk`, `upgrade`, `turns`, `fence` | none |

## Edition 2, as it was built

These runs had three cores of a busy machine, and most sent 1,000 to 2,000 transactions a second. Each scenario was written from the promises and the authors' notes, and some ran before their feature was whole.
Up to 0c57c10 the checker had changes that were not yet committed, and on 5fb18d8, efa8062 and 0c57c10 it sent no `replace`.

| build | seed and verdicts | scenarios | took | broken |
| --- | --- | --- | --- | --- |
| 58d2e80 | [89931094](58d2e80-89931094.txt) | seven, by the checker as it was; stopped by hand in the eighth | 5 min | none |
| 58d2e80 | [54589365](58d2e80-54589365.txt) | `full-keys`, `expiring`, `commands`, `early-200`, `calm`, `late-200`, `upgrade`, `pay` | 7 min | none |
| a843cc1 | [689543703](a843cc1-689543703.txt) | `beaten-liar`, `frozen-disks`, `blocked-logs`, `no-files`, `no-room` | 7 min | STAKE-4; STALL-2 and so ROOT-3; STALL-3, by the checker's mistake; `no-files` did not finish |
| 5fb18d8 | [566581735](5fb18d8-566581735.txt) | `no-files`, `beaten-liar`, `upgrade`, `decrees`, `faults` | 10 min | NODE-6, ORDER-1 |
| 92bcb1e | [220182927](92bcb1e-220182927.txt) | `makers`, `thieves`, `frozen-disks`, `commands` | 3 min | ORDER-1 to ORDER-3, READ-1, RULE-1, KEY-2 and STALL-3; `thieves` and `commands` did not finish |
| c32e9aa | [848022257](c32e9aa-848022257.txt) | `doubts`, `pay`, `calm` | 1 min | ORDER-1, ORDER-2, READ-1 and RULE-1; the checker misread aliases |
| efa8062 | [482667018](efa8062-482667018.txt) | `restored-ledger`, `rolled-back`, `lost-key` | 3 min | DATA-4, RESTORE-3, BASE-1, NODE-6 and ORDER-1; two did not finish |
| 0c57c10 | [702450948](0c57c10-702450948.txt) | `restored-ledger`, `rolled-back`, `expiring`, `doubts`, `frozen-disks` | 6 min | ORDER-1 |
| ea78ae3 | [767117785](ea78ae3-767117785.txt) | `new-validators`, stopped by hand | 7 min | none; the checker gave `decree vote` a flag that it lacks |
| 9e4c910 | [5813024](9e4c910-5813024.txt) | `thieves`, `makers`, `commands`, `full-keys`, `calm` | 3 min | KEY-3 and ORDER-3, by the checker's mistake |
| 0b54aa5 | [809931387](0b54aa5-809931387.txt) | `new-validators`, `no-room` | 8 min | none |
| 0b54aa5 | [346811660](0b54aa5-346811660.txt) | `thieves`, `makers`, `upgrade` | 3 min | none |
| 802881b | [774721643](802881b-774721643.txt) | `moved`, `censor`, `leave`, `escape`, `restored-some`, `pruned`, `cheats`, `backlog` | 11 min | DATA-6 |
| 8d7b38f | [733548829](8d7b38f-733548829.txt) | `restored-ledger`, with whole homes lost | 2 min | RESTORE-2 |
| 8d7b38f | [63515450](8d7b38f-63515450.txt) | `more-nodes`, `rolled-back` | 4 min | none |
| de7c4b2 | [75676664](de7c4b2-75676664.txt) | `restored-ledger`, `beaten-liar`, `references`, `damage`, `restored-sequencers`, `rebuilt-challenger`, `history`, `stalled`, `full-disks`, `restored-most` | 11 min | POST-7; `restored-ledger` did not finish |
| b1d79cc | [406198905](b1d79cc-406198905.txt) | `restored-ledger`, `moved`, `doubts` | 5 min | none |
| 5f5ee46 | [35464426](5f5ee46-35464426.txt) | `no-files`, `blocked-logs`, `restarts` | 4 min | none |

| promise | seed | what it was |
| --- | --- | --- |
| STAKE-4 | 689543703 | The old rule for forfeits, as a control. It held on 5fb18d8, and on de7c4b2 with the rule as it now is. |
| **STALL-2** | 689543703 | With both challengers' file systems frozen, they backed the true root, never moved, and lost on the clock. They did not exit. It held from 92bcb1e. |
| **a wrong state** | 220182927 | That fix had a bug. A duel's reader took an unwritten journal away, so both verifiers later found a wrong root in the batch before, and replayed from the last final state. No verdict named it: it was read in a log, behind a STALL-3. ROOT-4 now looks for it, and held in `frozen-disks` on 0c57c10. |
| STALL-3 | 689543703, 220182927 | `status` was not healthy afterwards, since the checker's disks were small enough to raise `low_disk`. They are now 2,560 MiB. |
| **NODE-6** | 566581735 | A verifier that had run out of files panicked as it stopped: with a limit under 16 its budget had room for no connection. It held on 5f5ee46. |
| `no-files` | 689543703 | The checker gives each node a group of its own, to cut links, and so might not lower their limits. That scenario now leaves them in its own. |
| **ORDER-1** | 566581735 to 702450948 | Verifiers left `order_events` out of posted operations. It held from 9e4c910. |
| **READ-1**, RULE-1, ORDER-2 | 220182927, 848022257 | A posted `replace` was shown with no side, so a sale read as a purchase. It held from 9e4c910. |
| KEY-2, ORDER-3 | 220182927 | The commands had not been written yet. |
| DATA-4, RESTORE-3 | 482667018 | Readers did not yet follow an act, or show their headers. So old images forked the ledger, and an act hid it: the rows can fail. Both held on 0c57c10. |
| KEY-3, ORDER-3 | 5813024 | The checker forced transactions with no money for the ledger's fee, and with no key number. Both held on 0b54aa5. |
| **RESTORE-2** | 733548829 | One backup was restored twice onto new machines, while the verifiers ran on. Both acts skipped to the same number, and a stranger was paid a carrier's 900 USD. An act now asks the verifiers. It held on b1d79cc, and the scenario keeps that case. |
| **DATA-6** | 774721643 | During a move's notice, `withdraw --wait` gave up, and said that anyone with a bond could back the root. Nobody may then. It held on b1d79cc. |
| `restored-ledger` | 75676664 | The checker took the signing id from a validator that had not yet made the act's block. |
| **POST-7** | 75676664 | The judge's mistake, in 1 of 524 checks of `restored-most`. All three sequencers had old or empty disks. Their log held one key's number 257 as unposted, and then 284: the numbers between were posted, and lost from the log. The feed showed just that, and 257 was posted again to no effect, as POST-2 allows there. The promise is about tickets, and the judge inferred a gap from the sequence numbers. It now lets a jump pass only if the posted order has the same one, behind such a copy. It also wants every ticket that the key's receipts name, from the reset's on. That record was not kept, and three more runs of the seed had no such jump, so the evidence is this account, the code, and `preview.TestWhatIsPostedAgainIsShownWithNoOutcome`. |

The self-test found all 57 damages to the record of `calm` with seed 5813024, and both to that of `early-200` with seed 54589365. At first it missed two of RULE-1's, where the judge gave up and named no promise.

## Sales, listings, turns and a long window

Their first runs, and a second reading of three changes to the checker, have [their own page](c318732.md).

## Vouchers, the table of signers, and outcomes in receipts

Their first runs and a second reading have [their own page](b345836.md).

## What each break was

| id | seed | what it was |
| --- | --- | --- |
| **ROOT-7** | 54017359, 561836424 | **A false root was final.** It came in the window's last block, and the verifiers stopped at the close. The batch opened in block 33. It was decided in 638 on 8e6fe30, and in 937 on 9edb7da, whose window restarts. Verifiers that come back for that window win. |
| **ROOT-7** | 213089180 | **A false root was final again:** the open bug [GM1](../bugs/GM1-verifier-leaves-for-good.md). The true root was backed in block 33 and the false one in 330, and the verifiers stopped at the close. The true root was removed, the window restarted, nobody came back, and the false root was final in 937. |
| **ROOT-7** | 101034750 | **A false root was final again** in `window-only`, the case of the open bug [GM1](../bugs/GM1-verifier-leaves-for-good.md). |
| **ROOT-7** | 727265425 | **A false root was final again,** in block 936 of `window-only`: [GM1](../bugs/GM1-verifier-leaves-for-good.md). |
| **ROOT-7** | 934775344 | **A false root was final again,** in block 921 of `window-only`, and the ledger paid a withdrawal that the true batch does not cover: [GM1](../bugs/GM1-verifier-leaves-for-good.md). |
| **ROOT-7** | 222159348 | **A false root was final again,** in block 921 of `window-only`, and a withdrawal was paid under it: [GM1](../bugs/GM1-verifier-leaves-for-good.md). |
| **ROOT-7** | 716344742 | **A false root was final again,** in block 937 of `window-only`, after both verifiers had stopped: [GM1](../bugs/GM1-verifier-leaves-for-good.md). |
| **ROOT-7** | 913182772 | **A false root was final again** in `window-only`, after both verifiers had stopped: [GM1](../bugs/GM1-verifier-leaves-for-good.md). |
| **ROOT-7** | 174680539 | **A false root was final again** in `window-only`, after both verifiers had stopped: [GM1](../bugs/GM1-verifier-leaves-for-good.md). |
| **ROOT-7** | 950603062 | **A false root was final again** in `window-only`, in batch 1: [GM1](../bugs/GM1-verifier-leaves-for-good.md). |
| `rebuilt-challenger` | 950603062 | It did not finish, by the checker's mistake. The liar was out by proof in block 25, and WATCH-1 and WATCH-2 held. But the audit came in block 292, and batch 1's window closed in 316. Since 848115c an attacked batch must be final by the audit, and this scenario did not wait for that. It does now, and finished on 86ce690 with that seed, with nothing broken. |
| NODE-8 | 174680539 | In `upgrade`, 9 of 20 checks. In the first, `sequencer1` cut off a request that it had held for 159 ms. Each node had one SIGTERM, so it was still b792e2f, which does not drain. |
| NODE-8 | 913182772 | In `upgrade`, 2 of 4 checks. `sequencer2` cut off requests that it had held for 165 and 166 ms. That was its only SIGTERM, so it was still b792e2f, which does not drain. |
| **NODE-1** | 716344742 | **A validator on an empty disk was not ready in 45 s,** in 1 of 11 checks of `faults`. It had block 390 of 427, and voted 49 s after its start. It fetched about 9 blocks a second, as in [PC10](../bugs/PC10-slow-catching-up.md). The cores were probably too few: the ledger made 1.2 blocks a second where 5 were due, and the load average was about 245 on 32 cores. On an idle machine that seed held on 8393355, with 5.8 s at most, and on three cores it broke again. |
| **NODE-7** | 716344742 | **The same with every ledger node pruned,** in 1 of 2 checks of `pruned-faults`, which then skipped its last three rounds of faults. The validator chose a checkpoint after 3 s, and took 31 s to fetch the 317 blocks that go with it. At 45 s it had block 992 of 1,076. Every node was then killed, and all were ready in time; it voted 64 s after its first start. The ledger made 2 blocks a second where 10 were due. This too is put down to PC10: on an idle machine that seed held on 8393355, with 9.0 s at most. |
| NODE-8 | 716344742 | In `upgrade`, 6 of 16 checks. `sequencer1` and `sequencer2` cut off requests that they had held for 242 to 369 ms. Each was at its first SIGTERM, so it was still b792e2f, which does not drain. |
| **NODE-2** | 222159348 | **The cores were too few for 200 ms blocks.** In `decrees` the ledger made no block for 11.4 s beside the race tests, and for 10.7 s on two cores. Both rounds cut one validator of five off, and restarted a sequencer and a verifier. The second stall began as that validator came back, 17 blocks behind; the first began 4 s before its return. With the six cores to itself the scenario held, as did `faults` on four. On two cores, a build that logs its rounds stalled for 13.7 and 11.1 s. It went through 7 and 6 rounds meanwhile, in which proposals came too late, and waited long in none. Five idle validators alone, beside 14 busy loops on two cores, waited 1.4 s at most in seven such cuts. |
| POST-4 | 222159348 | [PC13](../bugs/PC13-a-request-crosses-the-close.md) again, in 1 of 28,062 checks of `full-disks`, 270 ms before `sequencer2` exited. |
| POST-2 | 222159348 | In `restored-most`, after all three disks went, 136 transactions were posted a second time, to no effect. That is outside the promise's assumption, and the list had always suspended it. The checker now excuses just that, and the same record holds. |
| POST-4 | 934775344 | What is left of [PC13](../bugs/PC13-a-request-crosses-the-close.md), in 1 of 28,284 checks of `full-disks`. A request of 104 transactions to `sequencer2`, whose disk was full, got "connection reset by peer" 20 ms before that node's exit. |
| NODE-8 | 934775344 | In `upgrade`, 9 of 26 checks. In the six that the verdicts list, `sequencer1` cut off requests that it had held for 127 to 347 ms. That was its first SIGTERM, so it was still b792e2f, which does not drain. |
| POST-4 | 727265425 | [PC13](../bugs/PC13-a-request-crosses-the-close.md), in 1 of 31,544 checks of `full-disks`. A draft of the checker excused the last second before a node's exit, which would have hidden it; that was not kept. On 794b963 the scenario held, but a script still left 1 of 32 clients unanswered. |
| STAKE-1 | 727265425 | In `moved`, the checker held a batch of the ranked game to the open game's rule. It now judges the batches after the move, and the promise held on 801c493. |
| WORK-1 | 727265425 | 18e34f1 keeps no work back, and starved 17 of 20 bystanders. So the scenario can fail. The first try stopped before it had judged them. |
| `backlog` | 727265425 | Its first try asked for a cap that genesis refuses. |
| **ROOT-7**, NODE-8 | 916453248 | [GM1](../bugs/GM1-verifier-leaves-for-good.md) again, and b792e2f's nodes again. All that is given for this seed is at second hand. |
| **NODE-1** | 916453248 | [PC10](../bugs/PC10-slow-catching-up.md). A validator on an empty or old disk was not ready in 45 s: 2 of 12 checks in `faults`, and 1 of 14 in `outages`. With six cores for each, that seed held in all 31 checks on 801c493. |
| POST-4 | 916453248 | [PC11](../bugs/PC11-a-failing-sequencer-closed-its-port-at-once.md), once. |
| **no defender** | 916453248 | [PC12](../bugs/PC12-a-bond-that-no-verifier-could-lock.md). The move to the open game left the chain with no defender. |
| **READ-4** | 101034750 | **New, and [open](../bugs/READ-4-fresh-though-behind.md).** In `history`, a rebuilt verifier that was catching up gave three answers from block 416 as fresh. The ledger was at about 431, and had passed 416 over 6 s before. By reading: a node multiplies its lag by the nominal block time, so 15 blocks counted as under 2 s, while the ledger made about two a second. |
| WATCH-1 | 101034750 | In `rebuilt-challenger`, the new watcher locked a stake, but its backing was not seen within the wait. That is 120 blocks by the clock, 15 s, in which the ledger made under 30. The slow ledger is the probable cause; that is not proved, and why it was slow is unknown. WATCH-2 held just afterwards. |
| NODE-8 | 101034750 | In `upgrade`, 3 of 17 checks: each sequencer cut off requests at its SIGTERM. In that scenario the signal goes to b792e2f, which does not drain. |
| NODE-8 | 213089180 | In `upgrade`, 7 of 26 checks: at its SIGTERM, `sequencer1` cut off requests that it had held for some 300 ms. It was still b792e2f, which does not drain. The new build kept the promise wherever it was the one stopped. |
| NODE-1 | 734554112 | [PC1](../bugs/PC1-voting-while-behind.md). A validator on an empty disk was not ready in 45 s, under CI's load. It fetched about 17 blocks a second, and logged `voting` at block 583 when the ledger was at 706. The full run did not show it, which does not clear it. |
| ROOT-3 | 561836424, 937157194 | The restart's cost: 904 blocks, where the bound had been 620. The checker now allows the one restart that the protocol's page states, and both records then hold. **PC2**, read and not run: by that page, with no honest stake each further late root buys another window, which BRIEF-3 forbids. |
| NODE-8 | 54017359 | In `upgrade` every SIGTERM goes to b792e2f, which does not drain. The new build kept the promise in the other scenarios. |
| NODE-2, WATCH-1, WATCH-2 | 54017359 | Probably starved cores. For two minutes the three separate clusters then running all fell below a block a second, while CI, a self-test and a linter ran on their cores. `history` ran in that time too. Both scenarios held on 9edb7da with nothing beside them. |
| RULE-1 | 734554112 | The checker's model lacked edition 1's `insufficient_fee`. |
| ROOT-5 | 734554112 | The checker took a liar's stake for an honest one in the batches before its lie. |
| HIST-1 | 70590220 | The new scenario asked for a transaction before it was posted, and recorded the answer. |

## The self-test

It found all 45 damages in the record of `calm` with seed 54017359. With seed 561836424 it reported one as missed: its damage doubled a payout in dollars, and that record had none.
Once it took any asset, it found all 45 there too.

[Two later runs](self-tests.txt): it found all 45 with seed 213089180, and 44 with 684514339. That record has no payout to double, since only batch 1 was final and its first withdrawal is in batch 2.
`calm` now waits for a payout.

With seed 727265425 it found 47 of 48. The damage for EXIT-1 had changed a payment that is judged under PAY-5. Once it took only its own promise's, it found all 48 in that record, and in that of 794b963.

With seed 934775344, on e2817a0, it found all 48.

With seed 222159348, on 49524f1, it found all 50.

With seed 716344742, on b917c92, it found all 50.

With seed 913182772, on 8393355, it found all 50.

With seed 174680539, on dd883eb, it found all 50.

With seed 950603062, on 7076eea, it found all 57 in the record of `calm`, and both in that of `early-200`.

## A second reading of the checker

The changes of 550245d and 7f99e49 were read against 18e34f1, and against the list as first saved. They were not run for this. They drop no row, and raise no bound that a row states.
The mend of STAKE-1 is sound: it skips only the batches of `moved` that were sealed before the open game, and 801c493 still has a check of it. These places were weaker. 40a6031 narrows the first four. A model that did not write that change read it, and found no check weaker than before.

| where | what was weaker | now |
| --- | --- | --- |
| RULE-1 | An order could answer `cut_short` whether or not the work had run out. | The checker reads the frame's header from the ledger, and counts the work. With 8 more units in each header, the record of `expiring` breaks. It takes the chain's word, with a note, for a pruned block or whole chunks; neither arose. |
| POST-2, POST-6 to POST-8 | They were suspended when two or three disks went. | They are judged. Only a ticket that was in no block and on no remaining disk may be lost, and only what was sent before the loss may be posted again. |
| NODE-6 | `full-disks` did not judge it, nor did `damage`. | Both do. A node must name a fault that its own disk has. |
| BASE-1 | `cheats` did not look for double signatures. Elsewhere a restart erased the count. | Every honest node's log is read, and must name only the rogues. **A gap is left:** in `cheats` each logged 60% to 85% of the pairs that it counted. The row and a note say so. |
| scenarios.go | Nine scenarios got more cores. | That figure only packs scenarios, and moves no limit. On their old counts, `faults` held on four cores, and `history`, `references` and `restored-sequencers` on two. `rebuilt-challenger` held on three; on two its liar had not lost in the 20 s that it is given. The other four were not tried. |
| DATA-5, BRAKE-3 | They can hold with no move of a node, no new certificate and no check of the slowing. | **Unchanged.** The rows say so. |
| `within` in run.go | Waits count blocks, and so may take ten times as long by the clock. | Unchanged: ROOT-9 is promised in blocks, and a ledger that is slower still is no pass. |
| ROOT-3 | The first list's bound was 562 blocks. In the open game it is 620, 1,120 or 30,374, and counts again after one restart. | Unchanged: the checker keeps to the row. It is the product's bound that rose. |
| `auditStakes`, ROOT-5 | A stake on a true root may forfeit if it lied in another batch. | Unchanged: the promise is for an honest stake, and that is not one. |

## The rows that are by hand

Each was tried on 2998ea2, with every node a process of its own. Several clusters shared two cores, with blocks of 200 ms to 1 s. None broke.

| id | verdict | what was seen |
| --- | --- | --- |
| AUTH-2 | held | Another chain's validator and sequencer were given this one's peer addresses. The sequencer was refused in the handshake, the validator's log showed no block, and this chain stayed healthy. No RPC is administrative. |
| HIST-4 | held | With `history_mib = 100`, history was at most 99 MiB, read every 10 s. Transaction 0 answered `out_of_range`, and `tx 0` exited with 11. No disk was filled. |
| CLIENT-1 | held | The leader, a verifier and a validator were killed together, six times a run. b792e2f's examples paid 46 of 46 transfers once, showed 31 of 31 fills once, and made 7 of 7 trades in TypeScript. This build's paid 112 of 112, and made 7 of 7. b792e2f's Go client cannot read a new chain's genesis, so it ran on a chain that b792e2f had founded. |
| REF-3 | **not done** | No setting shortens a day. A build patched to days of 2 blocks paid in block 74, refused seven repeats through block 242, and paid again in 266. The rule says 256. The same patch of 49524f1 refused 123 repeats, and paid in blocks 20, 204 and 387, where the rule allows 202 and 386. |
| ROOT-8 | held | With 200 liars who came first, the batch was decided in 300 blocks. With 200 in the window's last block, it took 465. |
| STAKE-3 | held | A challenger that was killed in a duel got back 900 of 1,000 USD. The winner got 500 of the liar's 1,000. The burning of the rest was not read. |
| VIEW-1 | held | Each page showed in Chromium during `liar mixed --count 200`, with the verdicts of `dispute show`. It said `stale` with the ledger paused, and `offline` with the verifier killed. All 404 requests went to that verifier. |
| WARN-1 | held for 15 of 27 alerts | A healthy cluster raised none. `SlowLink` fired on starved cores and after a pause, and no thin link was tried. Nor were the causes of `CoverLow`, `HistoryAtRisk`, `Braking`, `Barred`, `LedgerSlowed`, `DuelWouldNotFit`, `SurveysOwed`, `ForeignChunk`, `Overloaded`, `DiskFilling` and `CertificateExpiring`. |
| BRAKE-1 | held, in a small drill | With 30,000 accounts, a floor of 150,000 work and a cap of 1,000,000, the verifier fell 38 blocks behind, braked, and removed all 21 false roots. |
| BRAKE-2 | held | That drill's 77 braked blocks cost 1/30,000 of a bond each, rounded up to a unit. Restarts under light load cost nothing. The limit of half a bond was not reached. |
| BASE-3 | held for time | One of four validators was a `rogue` that hurried, and the ledger made 59 blocks of 500 ms in 30 s. The blocks' dates were not read, and no clock was wrong. |

These were tried on 8393355, with blocks of 100 or 500 ms.

| id | verdict | what was seen |
| --- | --- | --- |
| DATA-5 | held | Under light load, a validator, a sequencer, a verifier and a gateway were each moved by the manual's steps, the first three onto empty disks. Then all 11 certificates were renewed, and the old `ca.pem` still served. All 3,410 accepted transactions were posted, and a new watcher agreed from genesis. The sequencer's move gave the log a new id, since a peer restarts while the moved node is still out of reach. The gateway was sent no traffic. |
| BRAKE-3 | held, with the slowing | With a window of 120 and no challenger, the ledger slowed at 165 blocks' weight and stopped at 180, as R12 gives. A block had at most 48,800 work before, under a cap of 49,152; then 15,200, under a floor of 16,384; and then none for 153 blocks. A sequencer and a validator were killed in the slowing, and every sequencer at the stop. All 11,303 accepted transactions were posted once, 13 of them after waiting through the stop. |
| REF-3 | held, **on a patched build only** | With days of 5 blocks, a forced payment was repeated in almost every block, and the verifier was wiped once. It was paid in blocks 14, 465 and 920, the first that the rule allows, and refused 925 times. Long blocks that `rogue` validators hurry would need no patch, but the command allows too few rogues. |
| BASE-3 | held | One of five validators hurried, and dated its votes an hour ahead. The ledger made 60 blocks in 30 s. Their dates rose, and the first and last were within 1 s of the clock. No machine's clock was wrong. |
| AUTH-2 | held | As on 2998ea2. The list of calls was not read again. |
| API-1 | held | Every command of the tutorial succeeded. |
| known bugs | | [OP32](../bugs/OP32-a-lost-decree-counts-again.md) showed in its one try, and not on 0cacf16. [CL20](../bugs/CL20-a-hashed-reference-in-capitals.md) did not show in four races on each build, which does not clear it. |

## Not exercised

Of the rows that are by hand, API-1 was done on 801c493, where every command of the tutorial succeeded, and [eleven more](#the-rows-that-are-by-hand) were tried on 2998ea2. WATCH-4 was not.
SCALE-1 was tried in part on 49524f1, on six cores. With 3 million accounts, four validators and one verifier, 39,988 a second were posted and replayed for 80 s, through a kill of each role, with no refusal or violation.
A run with five and two kept pace for 90 s, and was stopped at 12 GB of memory, before its audit. Neither had false roots.
The checker tries no gRPC stream, and its `storm` is far below the real caps. NODE-8 held in `upgrade` with seed 727265425 only by timing: b792e2f dropped a request that it had held for 15 ms, and the judge counts from 50.
On 8e6fe30 and 9edb7da its disputes ended within 1,000 blocks, so the bound for a crowd of stakes was never near.
