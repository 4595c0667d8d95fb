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

The runs on 494f8eb and b570798 were each four parts side by side, each on eight cores of its own. A promise has its worst verdict among the parts.
On b570798, `gateways` did not exercise POST-5, which GATE-1 needs. GATE-2 held there, and POST-5 held in other parts.

The last five rows had six cores of their own, on a busy machine. Those cores carried one heavy scenario or two light ones at a time, and now and then a self-test or a script.

The runs on 8e6fe30, 9edb7da and fc5e910 had five cores of a crowded machine, and the full run on 8e6fe30 was packed as if for seven (`-cores 7`). A whole CI run shared those cores during the first two runs,
and that full run's first nine minutes: all that it lists through `restarts`. The load average was between 80 and 520.

## What each break was

| id | seed | what it was |
| --- | --- | --- |
| **ROOT-7** | 54017359, 561836424 | **A false root was final.** It came in the window's last block, and the verifiers stopped at the close. The batch opened in block 33. It was decided in 638 on 8e6fe30, and in 937 on 9edb7da, whose window restarts. Verifiers that come back for that window win. |
| **ROOT-7** | 213089180 | **A false root was final again:** the open bug [GM1](../bugs/GM1-verifier-leaves-for-good.md). The true root was backed in block 33 and the false one in 330, and the verifiers stopped at the close. The true root was removed, the window restarted, nobody came back, and the false root was final in 937. |
| **ROOT-7** | 101034750 | **A false root was final again** in `window-only`, the case of the open bug [GM1](../bugs/GM1-verifier-leaves-for-good.md). |
| **ROOT-7** | 727265425 | **A false root was final again,** in block 936 of `window-only`: [GM1](../bugs/GM1-verifier-leaves-for-good.md). |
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

## Not exercised

Of the 14 rows that are by hand, only API-1 was done: every command of the tutorial succeeded on 801c493. So nothing here tests the brake, the alerts or the brief's scale.
The checker tries no gRPC stream, and its `storm` is far below the real caps. NODE-8 held in `upgrade` with seed 727265425 only by timing: b792e2f dropped a request that it had held for 15 ms, and the judge counts from 50.
On 8e6fe30 and 9edb7da its disputes ended within 1,000 blocks, so the bound for a crowd of stakes was never near.
