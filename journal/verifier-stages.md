# The verifier's stages

## The problem

One process follows the game, replays, indexes and serves. A move that waits behind any of the others can lose a stake.

## The shape

The game is followed first, and only then is a block queued for replay. A duel is always about a batch that was replayed
before it began, so its moves need nothing from later stages. In a test, history is stopped for a whole dispute and the
node still wins.

Two copies of the ledger's state, one for the game and one for replay, would let the game run any distance ahead. They
would also fetch every block twice. A queue of 512 MiB is over 100 blocks at 40,000 a second, and we took that.

The record of disputes holds facts and no verdicts, since it runs ahead of replay. A verdict is computed when it is asked
for, so "valid" cannot be said of a root that was not replayed.

## Wrong first guesses

- **Drop history whenever its queue is full and something is at risk.** A node that is catching up is always at risk, so one
  slow sync would have emptied its history. It now has an allowance of waiting: a thirtieth of a window, and half its time.
- **A new block proves that the node is current.** A node that wakes finds old blocks in its sockets. Block times would show
  that, but would make a wrong clock a permanent alarm. After any silence it now asks the ledger's nodes for their tip first.
- **Save the last position served, so that reads never go back.** That costs a sync a block, and an old copy of the disk
  defeats it. Any block that was served was voted for by a quorum, so asking enough nodes at the start gives a safe floor with no disk.
- **Keep the dispute record in the engine's checkpoint.** That blob travels in snapshots, and nothing vouches for a
  stranger's record. It has a file of its own.
- **Read the head state under a lock.** Running a block holds it. See below.

## Reads beside replay

`BenchmarkServing` posts 40,000 a second to 3 million accounts, with 20,000 reads a second and 100 feeds. Every run shared
32 cores with other work, at a load of 30 to 90.

| wait for the state's lock | p99 | worst |
| --- | --- | --- |
| readers share the head | 293 ms | 406 ms |
| a mirror takes each block's journal, four runs | 0.01, 20, 37 and 44 ms | 46 to 82 ms |

The mirror costs a copy of the cells. We also weighed answering from the middle of a block, which needs no memory. But a
height would then no longer name one state, and clients and the audit both lean on that.

End to end, the runs with the mirror served 16,400 to 20,000 reads a second, with a median from 1 ms to 4 s and a p99 from
380 ms to 7 s. Those say little about the node: with almost no transactions flowing, the same machine gave a p99 of 57 ms.

### On a quiet machine

On 32 idle AMD EPYC cores the lock was no longer the cause: its p99 was a microsecond or two. Each row is one run of 40 s, and all served 20,000 reads a second.

| | cores | read p99 | feed median |
| --- | --- | --- | --- |
| readers in the verifier's process | 32, 16, 8 | 99, 89, 350 ms | 0.4, 0.6, 1.0 s |
| and three scheduler slots for each core | 16, 8 | 141, 385 ms | 0.7, 1.3 s |
| readers in another process | 8 | 56 ms | 1.0 s |
| and signature checks and surveys on a quarter of the cores | 8 | 62 ms | 1.2 s |
| and hashing and copying too. **Chosen.** | 8 | 38 ms | 1.1 s |

Go's scheduler has no priorities, and a read passes through several goroutines, each of which waits for a turn when every core computes. We
first hoped that the kernel would favour them if there were more threads than cores, and it was worse. Leaving cores idle removed the burst of
slow reads at every block. The third and fourth rows ran side by side, with their host taking 34 s of CPU time from them.

The goal of 20 ms is missed. In the last row 1.7% of reads took longer. Over half of those came in the first 2 s, and most of the rest in the 4 s
after the first seal. We suspect the first use of fresh memory in both, and have not shown it. Four more runs, whose host withheld 110 to 800 s of CPU time, gave
193 ms to 2.2 s: the tail needs cores that are really there.

The first version of the benchmark opened a call for every read that was due. When the machine fell behind, its
connections used up the process's file descriptors, and the ledger in the same process stopped on its next write. Any node
needs a bound on connections for that reason.
