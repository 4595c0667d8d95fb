# One copy of the cells

## The problem

A verifier kept four whole states: head, mirror, final and cursor. With a packed snapshot and 40% of garbage on top, that was 4.7 to 6.2 GB at
3 million accounts. At 30 million, `bench replay` alone took 20.7 GB, and a whole verifier would not have fitted 32 GB.

The copies hardly differ. By the traffic's distribution, a batch touches about 1% of 30 million accounts, and a window about 11%. But those are
scattered, so nearly every 16 KiB page has one, and copy-on-write by page shares nothing.

## The options

| option | verdict |
| --- | --- |
| Smaller pages, or the kernel's copy-on-write. | With 64 cells to a page, one batch still touches nearly half of them. Not built. |
| The final state in a mapped file. | Each batch would dirty most of the file, and hashing would wait for the disk. Not built. |
| A pool of cells, and a table of places for each state. | A second, dependent cache miss on every access of the one thread that executes. Not built. |
| The head as an overlay on a state that holds still. | No locks, but the same miss. Not built. |
| Two whole states, and differences for the rest. | Safe, and 3.8 GB more at 30 million. Not built. |
| **The head is written in place, and the others are XOR differences from it.** | Chosen. Its reads are as before. The first write to a cell in a block takes a lock and keeps the old value. |

XOR makes both moves one operation. A branch that moves takes the journal. When the head moves, every branch takes the same change, to stay
where it was. They commute, so neither waits for the other. A difference holds only changed words, so at its worst it is about the size of a copy.

Three smaller changes went with it.

- **Hashes start at groups of eight cells,** not four: 8 bytes a cell in each of three states, for 15 hashes a change in place of 7. Sixteen would
  save 0.7 GB more at 30 million and double that work again, which is already the largest part of a survey. We did not measure it.
- **A snapshot streams from a branch,** in the verifier and the sequencer. The packed copy was 2.3 GB at 30 million, made while replay waited. The file is the same.
- **Garbage is sized by the memory that has pointers.** Our first version read Go's count of that at any time. It includes new garbage, so a busy sequencer
  kept the full 40% and took 11.4 GB. Read just after a collection, it gives 8.7.

Duels have a [whole state of their own](../docs/contributors/machine.md#from-replay-to-a-move) while they last, because sweeps through a branch are too slow. So the worst
state, in a dispute, is only a little smaller than it was.

## What it cost in speed

`bench replay --txs 2400000 --seed 5` on 8-core Zen 5 virtual machines, in thousands a second. Runs in one row shared a machine. They vary by a
quarter from run to run, and the first blocks of each are slowed by the first use of memory.

| version | exchange, 3 million | release beside it | 30 million | transfers | release beside it | `--attack sweeps` | release beside it |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1. the mirror is patched; a rebase at each seal | 759 | 1,049 | 537 | | | | |
| 2. no page table for full chunks; marks prefetched; the rebase in the background | 723; 885 | 828 | 697 | 1,880 | 2,320 | 215, no vectors | 313 |
| 3. a rebase at each block, and no patch | 644; 819 | 795; 913 | 635 | 1,754; 1,627 | 2,293; 2,269 | 290 | 224 |
| 4. kept cells without pointers; pages repacked whole; two counted cores | 1,055; 948 | 1,057; 797 | 603 | 1,701; 1,864 | 2,247 | 305; 302 | 240 |
| the same, again | 984; 987 | | 604; 585 | 1,499 | | | |
| 5. kept cells in huge pages | 794; 1,100 | | 615 | 1,506 | | | |

At 30 million the release gave 538 and 736. Versions 4 and 5 also have a faster journal, and 2 to 5 newer signature code, which are not this work's.

**Version 2 was unsafe.** On a Zen 3 machine a hostile operator's blocks took 2.2 to 2.5 s, so it could outrun a verifier. The ordinary mix had hidden that.
The executing thread waited for the mirror's patch, the collector followed a million pointers to kept cells, and the extra goroutines made execution take turns.
Version 4 took 1.4 to 1.6 s there. With no vector kernels it took 1.6 to 1.9 s, against the release's 1.7 to 2.0.

**Transfers are still 17 to 42% slower than in the release,** and about 38% in [the last runs](thirty-million.md#replay-alone). Nearly every one is a first write to a cell, and nothing else in it is dear. The profile put much
of that on the unlock, which waits for earlier stores. So we tried [one lock for a whole frame](one-state/burst.patch) while nobody reads. It gave 1,045 and 1,349 against 965 and 1,600 for
transfers, and 881 and 680 against 811 and 919 for the exchange mix, on a machine that was also sending load. That showed no gain, and it was dropped.

## Why 30 million accounts replay more slowly

Our earlier guess was hashing. Roots take twice the time, but on all cores, and are under a tenth of the wall. The loss is on the executing thread. The tables of pages and
dirty marks no longer fitted the cache, which cost 0.3 µs an operation, and those misses are now gone or prefetched. What is left is that more
of the cells are cold: each is a miss to load, and another to keep. A run of a few seconds also pays for the first use of all its differences' memory.

## Twenty thousand connections at once

In one run all 20,000 clients connected in the same second. The leader's host was withholding four of its cores, its heartbeats queued behind the handshakes, and it
lost the lead. Clients timed out and shook hands again, and the slowest waited 12 s. Handshakes now compute on half of the cores at most. With 6,000 at once against
four cores on loopback, the slowest probe on an open connection took 129 and 131 ms before, and 24 and 18 after. The crowd took 0.8 and 0.9 s before, and 1.2 and 1.0 after.

The load generator gave way first. Its books copied every page for a clone that was never released, and each sender held a 64 KiB arena: 13 GB a process, now under 9.
