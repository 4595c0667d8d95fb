# Answering 511 duels at once

## The problem

A verifier may owe a move in 511 duels in one block, each inside a different frame. The costliest round is the one in which they
all enter their frames: each needs a witness, the rival's 64 hashes checked, and 64 of its own. `BenchmarkDuels` in
`internal/node/verifier/challenger/trace` is that round: 3 million accounts, the exchange mix, frames of 256, four batches of 1.2 million, 8 cores.
Other work shared the machine (load 13 to 47 on 32 cores), so the profile's CPU times say more than the wall times.

| version | wall | CPU in emulation | note |
| --- | --- | --- | --- |
| first | 25 to 29 s, frame roots included | 40 s | the cache overestimated witnesses and fetched some twice |
| curve results remembered; fetching overlaps emulation | 15 s | 33 s | curve arithmetic 18 s → 9.5 s; 4 passes, the least possible |
| witness in flat arrays, a quarter of the cores left free | 14 s | 26 s | state hashing 12.4 s → 4.2 s; the passes 9.3 s → 7.5 s |

The wall time now follows the engine's passes, which run on one goroutine and took 7.5 s of CPU: most of it in building
witnesses, the rest in applying journals. Filling witnesses and applying journals on all cores then gave 9.0 s on a quiet Zen 3 machine,
and 10.7 s on the loaded one. Emulation is now most of it: 25 CPU-seconds on six cores, two fifths of them curve arithmetic.

## Options

- **Keep a machine paused at each duel's interval.** Not built. It would spare later rounds their run from step 0, but the round
  above gains nothing from it, and with curve results remembered a later round costs only interpretation.
- **Ask the engine for every batch at once.** It would sweep them in order by itself, but all 511 witnesses would then be in
  memory together, and the heaviest has 32,000 cells. The trace sweeps instead, 128 witnesses at a time and one pass ahead.
- **A cheaper heaviest frame.** This did most for the worst case. Its 64 hashes took 220 ms with 94,000 cells; after the limits
  on work were lowered (see [machine-and-image.md](machine-and-image.md)) and the witness flattened, they take 73 ms.

## A whole window in three blocks

### The problem

The benchmark above had four batches, and an attacker has twenty. On a real cluster moves waited ten blocks and more.
`BenchmarkDuels` now covers 20 batches of 1.2 million, and has a second case in which every disputed frame is the one with the
largest witness: 32,000 cells and 5.7 million steps. The first release took 9 to 13 s for ordinary frames and 21 s for those.

A batch is 51 MB of frames and 188 MB of journal, with 8.6 million changes to 17 million words. Witnesses that are 180 frames
apart have this many changed nodes between them, by level of the tree:

| 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | all 41 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 89,406 | 72,503 | 59,648 | 51,875 | 47,040 | 42,661 | 37,630 | 30,335 | 20,690 | 476,000 |

A witness's siblings cover the whole state, so each of those must be hashed. A sweep is therefore 4.8 GB read, 170 million
changes and 250 million hashes, before any emulation. On these virtual machines a cache miss took 200 to 350 ns alone, 5 to 16 ns in a
tight loop, and 25 to 60 ns in a loop with one unpredictable branch. The profile was mostly misses of the last kind.

### What was built

Sweeps alone, for 520 witnesses, on one 8-core machine. The last column asks for one witness in each batch.

| version | wall, three runs | CPU | fixed cost |
| --- | --- | --- | --- |
| the release: the survey's cursor, which keeps hashes from groups of four cells up | 9.8, 6.9, 8.2 s | 26 to 36 s | 14.5 s of CPU |
| a flat state with every hash in huge pages; parts read once; the frame's trial run beside the hashing | 3.8, 4.4, 4.1 s | 20 s | 9.8 s |
| journals parsed once into words of one size; the last vector of a level filled up | 3.3, 3.0, 2.6 s | 16 to 18 s | 7.7 s |

The second row's Go parsed each change three times, in about 250 instructions. In the third, the dirty marks then cost as much as the cells. They were a
field of a struct with pointers, which Go puts 8 bytes into its allocation, so neighbouring shards shared their cache lines.

The flat state is a type of its own because the other copies were moving the opposite way, towards one set of cells with
deltas and groups of eight. By the table, groups of eight would double the hashing. It costs 128 bytes a cell, but only during a dispute.
At first it was freed after 30 s and loaded by the first move that needed it. That move was a second or two slower, mostly in page faults,
and a rival could have it so every time. It is now loaded at a duel's first move.

In the emulator, none of which changes a hash:

| change | why |
| --- | --- |
| a loop that calls nothing, with loads and stores in line | the same cases still serve the ledger, whose accesses all take the long way |
| a bookmark every 2^18 steps | a move ran its frame twice from the start, and so did each later move |
| terms wait until the sum is looked at | 512 multiplications, each with two decodings and an encoding, were 20 ms a frame |
| points are tested 32 at a time, ahead of the guest | decoding them one by one was then 2 ms a pass |
| the witness is hashed a level at a time, from a list of what changed | it scanned every pair and hashed them singly, 64 times a split |
| one table entry for 64 neighbouring cells | a table with an entry for each was the heaviest frame's largest serial cost |

The first split of a frame of sweeps fell from 37 to 16 ms, and of transfers from 20 to 8 ms, before the fourth and the last of those.
`TestHashesAndProofsAreTheFirstReleases` pins a digest of duels that the release's own interpreter produced.

### Result

`BenchmarkDuels`, old and new in turn on one virtual machine with 8 Zen 5 threads, whose host others shared. Its files were in memory.
The new version's probe is loaded before the clock starts, as it is in a duel.

| frames | AVX-512 | the release | now | CPU before | CPU now |
| --- | --- | --- | --- | --- | --- |
| ordinary | yes | 13.5, 11.6, 9.5 s | 3.5, 3.7, 3.6 s | 48 to 58 s | 23 to 24 s |
| ordinary | no | 14.2, 13.6, 11.6 s | 4.9, 4.8, 7.3 s | 57 to 64 s | 33 to 36 s |
| heaviest | yes | 21.2, 21.7, 20.7 s | 6.0, 6.0, 5.3 s | 108 to 112 s | 37 to 40 s |
| heaviest | no | 24.5, 22.0, 20.8 s | 6.9, 6.4, 12.7 s | 110 to 126 s | 45 to 58 s |

The last run without AVX-512 got under 5 of its 8 cores, and we did not find out why. Peak memory fell from 5.0 to 3.0 GB, and from 6.7 to 4.4 GB
with the heaviest frames; part of that is the verifier's single copy of the cells.

In `BenchmarkFullWindow`, with replay going on and the probe not yet loaded, 520 witnesses took 4.0 s in one run there, and the slowest block 0.20 s.
The release took 15.9 s on another machine.

We aimed at 3 s and did not get there. All 511 moves falling due together is more than one block can bring about, since it holds 216, but a restart can.
With the heaviest frames that round is at the limit of 6 s, and past it without AVX-512. The benchmark has no replay beside it. An operator
who also fills every block with writes, or a disk that must deliver the 4.8 GB, makes the sweep longer in proportion.

### Tried and dropped, or not built

- **Huge pages for witnesses.** The heaviest round took 9.0 and 9.7 s with them, and 7.6 and 10.0 s without, on a loaded machine. Dropped.
- **A bucket for each of 380 blocks** when sorting a journal. It looked five times too slow and was replaced by 16 shards. The
  harness had been asking for batches in random order, so that figure was wrong, and the two were never compared fairly.
- **Saving every witness in the survey.** The siblings alone would be over 1 GB a batch.
- **Saving each page's hash after each frame,** and rehashing only the pages that a witness touches. By the counts above it would cut the hashes
  to about 180,000 a witness, for 100 MB more disk a batch: 10% of a round, or 18% without AVX-512. Not built.
- **Translating the guest to Go or to machine code.** Interpretation is a fifth of the heaviest round and a twelfth of an ordinary one. That
  did not justify a second account of each instruction, in which a slip would lose a true root. Not built.
- **Fetching ahead of the move.** The rival picks the frame in the move before, from among 64 or 4,096.

What remains of an ordinary round is about two fifths hashing, a quarter reading and applying journals, and a quarter emulation.
