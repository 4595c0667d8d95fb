# The challenger as a step function

## The problem

The challenger embedded the whole node, read the clock, and kept two facts that the ledger did not: whether it had been refuted, and whether it had been sent money.
Each caused a fault. Rebuilt from an empty disk, it met its key's old defeat in replay and staked nothing. Sent a cent by a stranger, it locked a withdrawal that
it had received. Only real-time tests could reach it, a few scenarios a minute.

Now `challenger.Scheduler` takes blocks, worked-out moves and send delays, and returns work and signed transactions. The queue for cores and witnesses stays in
`challenger/trace`, which is handed each move's deadline, and `precedence.go` acts on the scheduler's pressure. Folding those in too was not tried.

## What it may lock

| tried | result |
| --- | --- |
| One bond by default, in both games | Wrong for ranked duels. In the test of 200 roots posted while it is cut off, all 200 outranked it and a false root became final. |
| The whole balance, raised when money arrives | The fault above. |
| **Open game: one bond. Ranked: the balance at the first stake, which then caps later ones. Raised only up to an explicit `stake`** | Kept. A stranger can fix an unfunded node's rank by sending it the minimum first, unless `stake` is set. That goes with the ranked game. |

## When a defeat stops it

A damaged node should lose one bond and not all. "Any defeat of my key" is the old fault. "A defeat after my start" needs a tip that a starting node does not know yet.
"A defeat of a root that I also compute" would silence for good a node whose journal, and not its root, had been damaged. It now stops only if the
losing side's every move is one that this process worked out. That says what is meant: this replay and the ledger's machine disagree.

## The standby

With bundles signed by the player, a slow twin's short bundle could have displaced the fast one's, and the two would have needed roles or an election. The game
that was built has the proposer pack single moves, and moves are deterministic, so both machines simply send everything.

Backings are left. In a crowd, each backing that lands sends its stake to the back of the queue, and a faulty proposer may choose the shortest that it has seen.
A machine cannot see its twin's in the pools. So it goes by itself: in a crowd, it signs none once it lacks a root that was sealed a window ago. Alone, it would
already be outside the game's assumptions by then.

## Thin links

A challenger offers every due move again in each block. Against 40 liars, behind a proxy of 64 KiB/s and with 100 ms blocks, one round takes 14 blocks to send.

| repeats | slowest move, in blocks |
| --- | --- |
| all sent | 45, 58, 64 and 75; two more runs had not ended in 45 and 60 s |
| skipped for 3 blocks after a node takes one, as chunks are | 37, 49 and 54. Copies that were already queued went out side by side, before any answer |
| **skipped if offered before the first copy's answer, or within 3 blocks of its being taken** | 15, 16 and 16 |

Four moves must fit in a clock of 150, so only the last is safe. `slow_link` names which of three links is at fault: to the ledger, from it, or between validators.

## Memory

A duel's flat copy of the state took a verifier of 30 million accounts from 9.7 to 18.6 GB. Holding it always would prove that it fits, at twice the memory for
an event that may never come. The node instead compares that size, and a sixth more, with what the machine and its control group have spare.

## The most duels

`BenchmarkDuels` with 1,215 duels that all enter different frames of 20 full batches at once, on an 8-core Zen 5 virtual machine, one run each:

| frames | the round | processor time | peak memory |
| --- | --- | --- | --- |
| ordinary | 7.4 s | 47 s | 4.4 GiB |
| the heaviest | 11.1 s | 68 s | 4.6 GiB |

That is 4 and 6 blocks where the argument allows a move 3, and the rest comes out of the clock's spare. No replay ran beside it, and 64 batches at the caps were not tried.

## The simulator

`internal/lab/sim/defence` runs the scheduler against `ledger.State` and `ledger.Pool`, with real signatures. A seed takes about 30 ms of processor time.
10,000 seeds pass: 1.1 million blocks, 107,000 honest splits and 6,400 crashes in mid-duel.

Seed 1471 found a fault. A new stake's tag is one more than the key's highest. After the move to the open game, a release overtook a backing, the next backing
took another tag, and both landed: two bonds. Releases now wait until the replacement is locked.

Each of these changes to the scheduler fails it: no resending, no retry of failed work, work before replay, stopping at any old defeat, never stopping, and short backings
in a crowd. The last passed at first, because a sound twin had always backed everything before the slow one looked. It needed a scenario of its own.

It has one pool for all validators, a toy machine, and no limit on cores.
