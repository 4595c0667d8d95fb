# Replay as a pipeline

## The problem

A verifier on 8 cores had no slack at a million operations a second, and `bench replay --mix exchange` was no faster than the release before, b792e2f, on any number of cores.

Figures are for 3 million accounts and 3.6 million transactions unless they say otherwise, in thousands a second. "Zen 5" is an 8-core virtual machine with IFMA, and "Zen 3" a 32-core one with AVX2 only.
Their hosts had other tenants. The executor was [rebuilt](lanes.md) at the same time, and the later figures have both changes.

## Why there was no gain

We ran the two builds in turn again on Zen 5. The release gave 718 and 765, and the new one 1,080 and 781. So the loss did not come back, but the slow run had a profile.

| suspect | evidence | verdict |
| --- | --- | --- |
| Surveying for disputes inside the timed part | blocks queue, so only the last is surveyed | no, though the performance page had blamed it |
| **One goroutine ran a block, patched the mirror and took the root, in turn** | it was busy for 3.8 s of 4.6, and 4.7 cores of 8 were in use | yes |
| **Execution's helpers had no core** | a check held its core for 20 ms. The caller spent 0.95 s running or awaiting their markets | yes, and it varied from run to run |
| Fresh memory | 2.1 to 2.3 GB at the peak against 1.3 to 1.4. A later run of 2.4 million allocated 1.7 GB | partly |
| The higher processor time | it counted 1.4 s of 21.5 for making a cursor, once the last block was published | partly a fault of the figure |
| Waves of one frame | the benchmark's generator declares 164,000 work for 64 frames, so about 26 of them overflow the shared wave | left alone; see below |

## What we changed

| step | why | result |
| --- | --- | --- |
| `Run` and `Publish` on two goroutines; a stretch starts when its own verdicts are in | the first row above | with the next four, all at once: transfers from 2,003 and 2,007 to 2,342 and 2,730; exchange from 1,015 and 948 to 1,226 and 1,138, on the old executor |
| Cores by urgency, and checks that hand theirs back after each window of a sum | the second row | not timed alone |
| Each key's x is kept | keys were over a third of the points decoded | squarings from 1.82 s to 1.03, with the next row |
| The fold by 19 is one `VPMULLQ`, not four shifts and adds | time followed the count of instructions, not of multiplies | a square from 0.97 to 0.82 ns, a product from 1.31 to 1.12, an addition of points from 10.4 to 9.5 |
| The mirror tells its branches of a patch from the journal | it had copied each cell, compared it again later, and so found what the journal said | copying and comparing, 0.6 s of 11.6, became 0.1 |
| Up to 12 small blocks are checked ahead | on 32 cores two blocks gave runs of 2,500 to 5,000. With IFMA a signature costs 1.87 µs in runs of 2,560, 1.54 in 10,240 and 1.37 in 16,384 | not timed alone |
| Buffers are sized once, and shares pooled | a third of that 1.7 GB was checkers growing by appends | not timed alone |
| A window's buckets are kept whole, and put into lanes only to be weighed | each bucket had been written to 20 cache lines | on Zen 3, 5.19 to 4.68 µs a signature on 16 cores, 6.85 to 6.25 on 32, and level on 8. No gain on Zen 5 |
| Fresh pages are written before they are read | a read maps the kernel's page of zeros, and the write after it must interrupt every core | the patch on 32 cores from 2.7 to 3.1 s, to 1.8 or 1.9. The rate did not move |

[The first design](signature-checks.md) kept no decoded keys, at 128 bytes each. An x takes 32, and with the key fills one cache line. All are found at the start, so a hostile block of distinct keys
gains most. That start is outside the benchmark's clock, as loading the state is: about 0.3 µs for each key, on all cores. The decoder squares each hint and compares, so a wrong one cannot change a verdict.

### Tried, for nothing

| variant | result |
| --- | --- |
| Runs of 32,768 and 65,536 signatures | 1.53 and 1.82 µs against 1.37 with IFMA, since the points leave the cache. Level with AVX2 |
| Scalars in 32-bit columns, and digits from a table ([the patch](replay-pipeline/columns.patch), which has the buckets too) | cutting digits fell from 0.26 to 0.20 s, and filling the columns took 0.62 |
| Keeping a bundle in registers through its squarings | 0.82 to 0.79 ns, for a second squaring loop. Dropped |
| Fetching points six rows ahead, not two; huge pages under them | additions took 1.6 to 2.1 times the squarings' time in every variant |
| Huge pages under the changes that branches are owed (8beed37) | on 32 cores the patch took 3.6 to 4.6 s of processor time, and 2.4 to 4.0 without them |

### Weighed, and not built

- **Shorter weights.** At 40 bits they would save 2 windows of 18, about 2% of the whole, for a weaker check.
- **A larger budget for shared waves.** A sequencer declares the work that it used, about 75,000 for 64 frames, which fits. Only the benchmark would gain, and every third split could be made to cost nearly twice as much.
- **Fewer roots in the survey.** It is the largest cost of a challenger: with a root for every wave, SHA-256 alone takes 1.2 µs an operation. But each way of doing less moves work into a duel's clock. No timing of a dispute changed here.
- **A whole copy for the final state.** It would save about 7% on the exchange mix, and must turn back into a branch when an operator grows the state.

## Against the targets

Each pair ran in turn, with fresh seeds, and every root was checked. Zen 3 ran b2ed0df. Zen 5 ran the same replay, a few commits to the executor earlier.

| `bench replay` | machine | against | its runs | ours | ratios | target |
| --- | --- | --- | --- | --- | --- | --- |
| `--mix exchange --txs 3600000` | Zen 5 | b792e2f | 533; 621; 740 | 1,534; 1,917; 2,007 | 2.9; 3.1; 2.7 | 1.5 |
| the same | Zen 3, 16 cores | b792e2f | 623; 645; 686 | 1,696; 1,859; 1,901 | 2.7; 2.9; 2.8 | 2.5 |
| the same | Zen 3, 32 cores | b792e2f | 559; 619; 654 | 2,171; 2,324; 2,475 | **3.9; 3.8; 3.8** | 4 |
| `--mix transfers` | Zen 5 | go-ethereum, with 1 million accounts to fit in memory | 19.9; 22.4; 27.2 | 1,945; 1,940; 2,168 | 98; 86; 80 | 65 |
| the same, at ef79494, when the host was quieter | Zen 5 | the same | 31.9; 37.2; 31.8 | 2,327; 2,193; 2,341 | 73; **59**; 74 | 65 |

go-ethereum gains more from a quiet host than we do, so the higher ratios are mostly the host's doing, and one quiet pair missed.

Processor time for an operation of the exchange mix fell from the release's 4.9 to 6.0 µs, to 3.9 to 5.0, on Zen 5. On Zen 3 it is level with the release on 16 cores, and about 6% higher on 32, where helpers spin.
**Most of the gain is from using the cores, and not from doing less.** We did not time a whole verifier on a cluster.

### 32 cores

Two designs ran here. With the pipeline alone, and one thread for balances, the ratio was 1.3 (0860071, before it was rebased). With the new executor and the longer look ahead it is 3.5 to 3.9.
The limit is now in two parts. A run lasts 1.5 s, and its first block takes 0.2 to 0.3 s of that, mostly in touching fresh memory. After it, execution is busy for about 21 ms in each block of 80,000,
and 12 cores ran it no faster than 6 did among 16. The 32 processors also act like the threads of 16 cores: a signature costs 4.2 µs with 8 busy, and 6.3 with all.

### 30 million accounts

`--txs 4800000` on Zen 5, against a target of 75% in every run. Four of the last five pairs hold it, so **it is missed.**

| version | mix | 3 million | 30 million | share |
| --- | --- | --- | --- | --- |
| final | exchange | 1,666; 1,929; 1,587 | 1,461; 1,215; 1,296 | 88%; **63%**; 82% |
| final; a third pair was stopped for want of the machine | transfers | 2,317; 2,205 | 1,982; 1,953 | 86%; 89% |
| c277453 | exchange | 1,466 | 1,226 | 84% |
| c277453 | transfers | 2,400 | 1,514 | 63% |
| 8beed37 | transfers | 2,767 | 1,463 | 53% |
| 8beed37, `--txs 19200000` | transfers | 2,495 | 1,754 | 70% |
| 8beed37 with `groupLevel = 2`: hashes kept for groups of 4 cells, not 8 | transfers | 2,344 | 1,377 | 59% |

The host moves these more than the code does: the same additions of points took 2.5 s in one run and 3.5 in the next. Two costs are real.

- **The root.** Among 3 million accounts a batch changes most groups of cells several times, and hashes each once. Among 30 million nearly every change has a group to itself, at 15 hashes. In the long run
  that was 9 s of the 21 s more that the larger state took. Groups of 4 cut that SHA-256 from 3.0 s to 1.6, for 0.9 GB. They would take the fullest state past 16 GB in a dispute, so they lost.
- **Memory that the virtual machine has never used.** Writing the same files took 0.9 s with the small state and 4.2 s with the large, nearly all in the kernel, and copying into fresh buffers went the same way.

### Disk

A challenger's parts took 73 to 77 bytes for a transaction of the exchange mix and 51 for a transfer, or 81 and 54 among 30 million accounts, against a target of 100. `BenchmarkFullWindow`, which counts its surveys and checkpoints too, gave 74. The format did not change.
