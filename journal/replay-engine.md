# One journal for restarts, final proofs and disputes

## The problem

A verifier needs the head state, the state at the last final root, a quick restart, and the state before any frame of any
undecided batch. At 3 million accounts a state is 384 MB of cells and 96 MB of hashes, and a batch touches nearly every page.

## What we keep of a batch

| option | a batch of 1.2 million | why not |
| --- | --- | --- |
| a copy-on-write state for each batch | nearly a whole state | 20 are undecided at once |
| one diff, and run the batch again | small | execution is serial, about 1 s a batch, and a backward step needs an undo record too |
| every write's whole cell | about 260 MB for transfers, by arithmetic | one direction only |
| **old XOR new, changed words only** | 260 MB for the exchange mix with its frames, measured | chosen |

Only the last was built. XOR makes redo and undo one operation, in any order and on all cores. So the snapshot can be of the
*head*, which bounds a restart however many batches are undecided, and the final state is rebuilt behind it by undoing.
Journalling costs execution about 0.2 µs of 1.0 for an exchange operation.

## Frame roots

The prototype (1.2 million transactions, 3 writes each, 8 cores) found 0.06 s for one root, 10.6 s for 18,750 frame roots one at a
time, and 0.36 s for them level by level (0.23 s with a 16-lane kernel; 0.50 s with an account's cells scattered). A 4-ary tree
saved little and a 16-ary one cost more. From that we guessed that frame roots could wait for a dispute.

That was wrong. The exchange mix writes about three times as many cells, and an attacker disputes 20 batches at once.
`BenchmarkFullWindow`, 8 cores of a Zen 5 machine that others were loading (load 47 to 109 on 32 cores), except in the last row:

| version | all frame roots | 520 witnesses | final state after a restart | restart |
| --- | --- | --- | --- | --- |
| on demand | 46.6 s | 21.5 s | 7.3 s | 0.52 s |
| changes split into fixed-size words on all cores; witnesses filled in parallel | 34.1 s | 16.2 s | 5.6 s | 0.51 s |
| surveyed ahead and saved; a quiet Zen 3 machine with no IFMA | at once | 15.9 s | 4.2 s | 0.76 s |

Half of the time in applying a journal was cache misses on the journal itself, read in the order of the chunks. But the hashing
alone was over 60 CPU-seconds, so tuning could not reach a few blocks. Asking only for the roots that a split needs would not either: the third
split of 25 duels covers a third of a batch's frames. So roots are now worked out ahead, a part at a time, only while no block waits,
since a hostile operator must not be able to slow replay with it. The price is a fourth state and idle CPU. We first kept them
only in memory. On a real cluster a verifier killed amid 511 duels then made no move for over 45 blocks, so they are saved.

In the last run one witness took 0.29 s, the slowest block 0.51 s, and the process 4.9 GB with its traffic generator. Witnesses in all
20 batches at once still take 8 blocks there, not 3. That is paid once in a duel, out of a clock of 130. The one cursor crosses the
batches in turn and rehashes up to each frame; more cursors would cost a state each.

## Reads

Reads first shared a lock with execution, and waited 40 to 90 ms of every block at 40,000 a second. A clone for each block would copy
most pages. A mirror costs a state without hashes. Patching it before the next block added about a quarter to the serial stage
(0.33 s to 1.44 s), so the lock is handed to a goroutine that patches while the next block runs.

## The serial stage

With vector signatures, one thread of execution is the limit. In the order found:

| bottleneck | fix | effect |
| --- | --- | --- |
| Go's nil check on a page loaded its first byte: a second miss | pointer arithmetic | 410 to 202 ns a transfer, without a journal |
| the first writes after start-up copied every shared page | `Copy` on all cores | moved out of replay; not timed apart |
| TLB misses | 4 MiB slabs with `MADV_HUGEPAGE` | transfers 1.49 to 2.13 million a second, exchange 571,000 to 667,000; one run each |
| journals and recorders grew by a quarter at a time | sized ahead, then doubled | was 0.27 s of 1.66 s |
| execution took turns with signature checks | it counts as one of their cores | not timed apart |
| the journal's eight stores for each cell | tried a branch for each word | 1,025 against 1,002 ns, inside the noise; dropped |

What is left is flat: about 1 µs an exchange operation on the loaded machine, of which a quarter is loading cells, a fifth the journal
and a fifth prefetching. Going much past a million a second needs markets to run on separate cores.

## Against go-ethereum

Version 1.17.10, with its prefetcher, Pebble and `GOGC=400`. The prototype tried an in-memory database, access lists and 32 cores, and none
moved it from 18,000 to 25,000 a second. It runs a general machine, and we fixed rules. In turn, on the same 8 cores of the Zen 5 machine, at load 32 to 50 and over:

| run | go-ethereum | transfers | ratio | exchange |
| --- | --- | --- | --- | --- |
| 1 | 22,810 | 1,995,142 | 87 | 729,335 |
| 2 | 18,949 | 1,388,865 | 73 | 567,276 |
| 3 | 17,645 | 753,052 | 43 | 664,731 |

CPU time varied far less than the wall: 226 to 245 µs a transfer against 3.4 to 4.0. Before the vector path the same machine, nearly idle,
gave 573,000 and 421,000 at 12.9 and 14.8 µs. On a quiet Zen 3 machine, which has no IFMA, the baseline gave 459,000, 528,000 and 545,000
transfers against 492,000, 556,000 and 562,000 now, and exchange 435,000, 474,000 and 500,000 against 473,000, 489,000 and 517,000.
Two of its cores gave 141,000 exchange operations a second.
