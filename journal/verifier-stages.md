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
The goal of 20 ms is not shown yet, and needs a quiet machine.

The first version of the benchmark opened a call for every read that was due. When the machine fell behind, its
connections used up the process's file descriptors, and the ledger in the same process stopped on its next write. Any node
needs a bound on connections for that reason.
