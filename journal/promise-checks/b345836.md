# Vouchers, the table of signers, and outcomes in receipts

A model that wrote none of them read them, and ran these. All but `cancels` and the draft's `busy-leader` were given gateways. `-rate` was 2,000.
Two or three ran at once on six cores of a machine whose load was 17 to 80 on 32. The host withheld under 0.5%. a62ad7d had the two fixes below.

## What is promised

| part | rows |
| --- | --- |
| vouchers, and gateways that skip their own check | AUTH-1, POST-114, GATE-1, GATE-2, and POST-2, which a voided frame breaks |
| the table of signers, and a takeover before the last block has run | POST-3, POST-5, POST-6, POST-8, KEY-1 |
| pacing, room for cancels, and making way for them | POST-4, NODE-2, NODE-4 |
| checkpoints | POST-1, NODE-1, NODE-6 |
| outcomes in receipts | POST-10, which is new, with RULE-1 |

## Runs

| build | edition | seed and verdicts | scenarios | broken |
| --- | --- | --- | --- | --- |
| b345836 | 3 | [498392511](b345836-498392511.txt) | `restored-sequencers`, `busy-leader`; `faults` did not finish, since the checker could not back up a gateway | none |
| b345836 | 3 | [636356487](b345836-636356487.txt) | `vouchers`; `faults` was stopped by hand | POST-4, by the run's mistake: two gateways had one port, so one's kill was taken for the other's silence |
| a62ad7d | 3 | [232509114](a62ad7d-232509114.txt) | `faults`, `vouchers`, `thieves` | none |
| a62ad7d | 3 | [695744370](a62ad7d-695744370.txt) | `cancels` | none |
| a62ad7d | 3 | [863785930](a62ad7d-863785930.txt) | `chaos --gateways 2`, with an overload and five rounds of faults | none |
| b345836 | 4 | [874418301](b345836-874418301.txt) | `vouchers`, `busy-leader` | none |
| a62ad7d | 4 | [110626556](a62ad7d-110626556.txt) | `faults`, `outages`, `restored-most` | none |
| 21a2c11 | 4 | [967438213](21a2c11-967438213.txt), [792896640](21a2c11-792896640.txt) | `vouchers`; `restored-sequencers`, `dead-man` | none |
| 21a2c11 | 3 | [15840996](21a2c11-15840996.txt) | `restored-ledger` | The judge crashed, and then said READ-1, by the checker's mistake |
| 21a2c11 | 3; 4 | [703837171](21a2c11-703837171.txt); [590533255](21a2c11-590533255.txt) | the same | READ-1 and RESTORE-2, by a wrong first mending of that |
| 21a2c11 | 3; 4 | [915410728](21a2c11-915410728.txt); [509204670](21a2c11-509204670.txt) | the same | none, and all six restores had the checker's first number |

The checker dated an act by the votes in its file, which lacks the drafter's since [ER764](../bugs/ER764-a-drafter-whose-clock-was-ahead.md). Its first mending read the list of validators as one more vote.

On the draft 1,268,188 receipts had outcomes, with 207,988 fills. Posting changed 19: 15 in `outages`, 3 in `restored-most` and 1 in `dead-man`. Each had a reset.
In `outages` the first followed a freeze of every sequencer for 4.8 s, and the reset came 0.8 s after it. None changed while one node of each role failed.

## By reading

It found [SQ870](../bugs/SQ870-a-paid-number-showed-as-unspent.md) and [SQ871](../bugs/SQ871-seals-outlived-a-replaced-key.md), which are fixed, and sized [SQ872](../bugs/SQ872-a-gateways-key-can-use-up-memory.md). These found nothing:

| tried | why it holds |
| --- | --- |
| a voucher from before a restore | Seals, and the links that carry them, name the signing id. |
| an upgrade | A notary vouches only for what its posted edition reads, and editions only rise. |
| a revoked key, or a replay | The leader looks up every key and number itself. |
| wrong hints, and edge scalars and points | A hint is squared before use. A new test sums 760 scalars over the edge points, with both sets of kernels, against another library. The guest was not run on them. |
| the table after forced, skipped and guarding frames | New tests. A restore, a checkpoint and a loan each build a new table from the state. |

| changed test | verdict |
| --- | --- |
| SQ101's | As strict. Only the key that passes the job changed. |
| `vector/field_test.go` | One bound is looser, as the kernel's contract now is, and the kernel that reads those limbs is checked on them. |
| `statedChecking` | Right. The sample took 0.84 of its time with IFMA and 0.83 with AVX2. With neither it took the same, so such a machine is now rated lower. |
| `stolen_test.go` | As strict, but "the old key is shut out" held for any key, before too. It now requires that the key gets no link. |

## Not exercised

Pacing starts at 50,000 a second, far above these loads. No sequencer borrowed a state. The three clients' making way was only read. No chain was upgraded, and no earlier release was run.
