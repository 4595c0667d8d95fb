# The outbox at a week

A withdrawal waits 8 days in the state, which has room for 8,388,608: 12 a second. The aim was 200 sales a second, with nothing but disk growing. We weighed [the redesign](long-window.md#withdrawals-at-a-week) before edition 2 was fixed, and did not build it.
**So that aim is still missed:** 200 a second last for 11 hours in any 8 days.

The figures here are worked out from the default terms, with 3 million accounts, 13 assets and a cent for a unit. No week's outbox was filled, and we have no real carriers' habits.

## What carriers need

| every account withdraws | a second | of the room |
| --- | --- | --- |
| monthly | 1.2 | 10% |
| weekly | 5 | 41% |
| weekly, all on one day, so that two paydays overlap | | 72% |
| each working day | 25 | 204% |
| daily | 35 | 286% |
| every 4 hours, which is the aim | 200 | 1,648% |

The default serves weekly settlement, and not daily. At 200 a second and 400 USD each, providers would have 55 billion USD advanced, so their money runs out long before the deeds do.

| `room.outbox` | a second | a verifier's worst state | the slowest move, of 90 minutes allowed |
| --- | --- | --- | --- |
| 2^23, the default | 12 | 37 GB | 85 |
| 2^25 | 49 | 43 GB | 89.5 |
| 138 million | 200 | 67 GB | 108, so it needs half the stakes and twice the bond |

Those are `WorstMemoryGB` and `SlowestSweep`. Sales stay at 12 a second in each row, since a snapshot allows the ledger's state 1 GiB.

## What a stranger pays

| to fill | by | USD | in |
| --- | --- | --- | --- |
| the outbox | withdrawals of one unit | 839,000 | 11 minutes of whole blocks |
| | deposits that are refunded | 839,000 | 4.6 hours; 3 days since [GM90](bugs/GM90-refunds-could-fill-a-verifiers-memory.md) |
| | waived fees, with 13 assets; with 1,000 | 645,000; 8,400. Over 419,000 since [RU90](bugs/RU90-waived-fees-filled-the-outbox.md) | 12 minutes |
| the deeds | selling itself withdrawals that do not exist | 839,000 | 2.3 hours |

Each lasts for 8 days. **A full outbox stops nobody's money.** A forced transaction passes it, and the ledger takes 16 of those a second, which is more than the room itself allows.
Keeping one user out for 8 days means outbidding it in 345,600 blocks, or 11 million times its fee and tip. The harm is that programs fail, and that each user needs 20 units on the ledger, or a friend with them.
Nothing said so, and no metric showed the outbox filling. Now `withdraw` names `--force`, and there is an alert.

Full deeds do stop every sale, and nothing passes them. That is left open.

## Options

None but the last was built.

| option | why not |
| --- | --- |
| A purchase is a frame that merges sold withdrawals. | A stranger leaves its own unsold, so the outbox is as cheap to fill as before. It helps only above 12 sales a second. And the rules would have to know where periods end: if a withdrawal is under one final root and its merger under the next, escrow pays it twice, under true roots. Today no sale can touch escrow. |
| Keep old outbox cells and deeds on disk. | **This is the way to 200 a second,** sold or not, and it needs no new guest. An outbox cell is written once, and read and cleared in order. It needs a paged store under replay, the probe and the ledger's snapshots, and a decree that raises the deeds' cap. |
| A fee that doubles as the outbox fills, as for references. | Refunds cannot be charged it, so 839,000 USD would put every user's fee at its top. |
| A place of its own for each account, past the room. | One withdrawal in 8 days each is 4 a second, a quarter of what forcing gives, for 5 million more cells. |
| A fee that rises as the deeds fill. | It would work, but quotes and providers would have to follow it. It is a ledger rule, and needs no guest. |
| **Keep the bound, and close the cheap ways round it.** | |

## Wrong guess

We took the rate for the problem. Counting what a stranger pays found a worse one: refunds were outside every bound on memory, which a window 1,000 times as long had made fatal.
