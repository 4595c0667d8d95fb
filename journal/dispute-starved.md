# A verifier that is short of processor time

## The problem

One run let a false root become final ([dispute-cluster.md](dispute-cluster.md)): 511 duels in 20 full batches, and a verifier that restarted with about one
core. It worked out every batch's frame roots again before it made any move. Keeping the roots on disk cured that run, but not its kind. A reading
of the code found the same fault in six more places:

| what went ahead of a move that was due | what it cost |
| --- | --- |
| Surveys, witnesses and emulation each had a queue of their own, and none knew a deadline. | A move with 5 blocks left waited behind 510 with 120. |
| After a restart the node read old blocks, and worked out moves that it had made already. Nothing could be called off. | Up to a whole round. |
| The final state was rebuilt first, by going back over every undecided batch. | 6.6 s on eight cores. |
| A move inside a frame waited for its batch's survey, which it does not need. | 5 to 10 CPU-seconds a batch, on an empty disk. |
| Replay, history and reads shared the cores equally with moves. | About half of one core at 40,000 a second. |
| Surveys ahead of need stopped for 30 s after any move. | A trickle of duels could leave a whole window unsurveyed for a larger attack. |

## What was chosen

All of a move's work goes through one queue, by the deadline on its clock, and leaves it when the move is no longer due. Replay and reads wait while a move is in
its third block or later. Replay has deadlines too, so it goes on if a move needs it, if it is half a window behind, or if its queue is about to stop the node from
seeing new turns. [../docs/operators/verifier.md](../docs/operators/verifier.md#verdicts-and-disputes) has the order. `internal/node/verifier/challenger/trace/order_test.go` plays a one-core engine in false time, and
`internal/node/verifier/precedence_test.go` holds moves at a gate, so neither depends on a machine's speed.

## The failure, staged on purpose

Each run is the failed one's attack and seed, 778938422, with 17 minutes of traffic and `--ledger 4 --censors 1` to fit the disk. Each had a virtual machine of its own
with 8 Zen 5 vCPUs, and was made once. `--verifier-binary` changed only the verifier, and `--starve-cpus 0` pinned it after its restart. "A fraction" is that CPU
shared with four busy loops. The figures are the longest wait and the most used of a clock of 130.

| verifier | one CPU | a fraction of one | empty disk, 8 shared CPUs |
| --- | --- | --- | --- |
| release 0.1.0 with its frame roots not on disk | won; 89, 115 | **a false root became final** | |
| release 0.1.0 | won; 39, 69 | **a false root became final** | |
| one queue by deadline, and replay waits (a676558) | won; 57, 80 | | **stopped**: not ready in 2 minutes; 67, 90 by then |
| with [cheaper witnesses](trace-witnesses.md), and the final state rebuilt afterwards (2222674) | won; 17, 46 | | |
| and no survey for a move inside a frame (48248ff) | | won; 73, 107 | won; 32, 57 |

So frame roots on disk were worth 50 blocks, and were not enough: the release can be made to lose. The queue alone was slower than the release, because the states that
witnesses came from had meanwhile become [branches of the head](replay-engine.md), which are slower to move. Order decides who waits, and only less work shortens the line.
At 2222674 a profile of the one CPU has three quarters of it in witnesses, and under a twentieth in replay.

A verifier can always be starved until it loses. That restart cost about 40 CPU-seconds, and a clock has 260 s, less its waits in the lane. Not run, and costlier by
100 to 200 CPU-seconds: a verifier with no frame roots for any of the 20 batches, whose duels have yet to enter their frames.
While replay waits, `load` stops at 4 million operations that no verifier has confirmed, so the traffic in the starved runs falls short of 40,000 a second.

## Three blocks

With 511 duels in 20 full batches, an ambush, and 8 CPUs to itself, the slowest answer took 8 blocks with the queue alone (791afae) and 3 with the first cheaper witnesses.
The present figures are in [dispute-cluster.md](dispute-cluster.md). The attack's traffic used to end at 13 minutes, just as the duels entered their frames, and now lasts 17.

## Options that lost

- **Stakes that outrank the verifier first.** This was the plan after the failed run. But a clock lost to the lowest stake puts the verifier out everywhere, and that is
  just how the run was lost. Rank now only breaks ties. A rule that spares a stake which loses on time to a lower one was not tried: it changes the chain.
- **Strictly the earliest deadline.** A witness costs the distance from the last one. Twenty batches in the order of their deadlines can mean crossing 200, and a sweep crosses 20.
  So the queue sweeps, and stops only for moves with at most twice the time left of the most urgent. With time to spare that is a plain sweep, and with none it is strict.
- **Fetching witnesses ahead.** The rival picks the frame, and the move is due in the block that shows it. Before that only 64 frames are known. By estimate their witnesses
  take 11 MB a duel, or 6 GB for 511. What can be done ahead is done: frame roots, and the memory for witnesses when a duel begins.
- **Witnesses on disk.** They would spare a restart one sweep, unless it comes just as the rivals pick their frames. An attacker who sees the verifier go down chooses that moment.
- **Only the frame roots that a move asks for,** in place of a survey. The first three rounds of 511 duels ask for over a third of them. By estimate that halves the cost, and takes four
  sweeps in place of one. Not built.
- **Refusing reads while moves are late.** Holding them keeps the API's answers as they were, and a client that waits for one sends no more.
- **Keeping part of the funds for a second stake.** It would rank below the liars that are left, and the oldest attacked window has closed by the time a clock runs out.

## The ledger's memory

After an attack a ledger node's heap was 33 to 40 MB, from about 9. A profile showed 17 MB in a cache of the last 4,096 decoded moves, which only later moves would
have pushed out. It is now emptied whenever no move is waiting. Afterwards the heap was 13 MB with one liar, 15 with 2,000 and 17 with 20,000. In the profiles, 5 MB of each is the last 32
blocks, and the difference is the write buffers of the liars' open connections and the cache's empty table. The 417 ms blocks with 20,000 liars were the shared
machine's: on one of its own the same case has 400.0.
