# From 110,000 a second towards a million

## The problem

[The harder drill](drill.md) had never passed. We took memory for the only cause, since no run had got past its second wave. There were four more.

All runs were on one Zen 5 virtual machine with 32 cores. The verifier had priority on its own, but builds and tests ran there too, and the load average was near 80.
One thread's speed varied by half from minute to minute. The clock is without censors, so it may reach 54.

## The runs

| caps; cores; attack | what had changed | clock: mob; apart; crowd | most behind | memory, GB | verdict |
| --- | --- | --- | --- | --- | --- |
| 400k; 12; `combs` | no probe without the memory for two | 54; under that; none | **102** | 27.3 | failed, and stopped at block 280 |
| the same | replay gives way less; one probe; a harder mob | 37; under that; none | 44 | 27.3 | stopped at block 240: the liars were too slow for the crowd ever to come |
| 400k; 12; `lanes` | the liars read surveys; a leaner prefetcher | 37; under that; none | 46 | **32.4** | failed, and stopped at block 200 |
| the same, with no history | smaller caches | 33; 35; 52 | 57 | 29.7 | **passed,** with seed 3780414059 |

By the last run a new cluster's challengers kept no history, so the drill's kept none either. It does again since [GM201](bugs/GM201-history-took-a-challengers-cores-and-memory.md), which has that run.

[A million](#a-million) and [its second attempt](#the-second-attempt) have the later runs.

## What each change gave

| change | evidence | gain by itself |
| --- | --- | --- |
| Replay gives way only while it is behind by less than twice the fullest clock | Liars who come apart kept some move in its third block for good. Replay lost 40 blocks in 60, while no clock was in danger. | With the next row, it gained 20 blocks in the same wave. |
| One probe, with journals sorted on all cores, a part read once, and witnesses encoded aside | Sorting was 8% of the processor time, all on the thread that the others waited for. | The mob's slowest move fell from 34 blocks to 23. |
| The prefetcher inlines its look-up, and walks to a cancelled order's price only if that may empty | | `combs` fell from about 265 ns a unit to 230, and `lanes` from 320 to 300. |
| The cache of runs holds 256 MiB, not 1 GiB, and queues count their buffers' room | Duels took 4.5 GB beside the state. | not measured apart from history |

At 40,000 a second none of these costs anything: `bench replay --mix exchange` took 9.9, 10.7 and 12.0 µs a transaction before, and 9.0, 10.3 and 10.5 after, on 8 cores without AVX-512.

## A million

The caps are a span of 4.1 million at a width of 4. A width of 3 would need about 4.85 million, for a tenth less work in all, but the span is what no core can share.
One run had 24 cores, `combs --turns 512` and 32 GB, so its duels borrowed the final state. With no liars it kept pace on 12.7 cores.

| wave | clock | most behind | |
| --- | --- | --- | --- |
| mob | 16 | 29 | Void. A few large frames that open prices counted as the only heavy ones, so all 1,215 liars shared them. We noticed only because it was too good. A repeated frame now counts as a miss. |
| apart | 23 | 43 | |
| crowd | **58** | 72 | two sweeps of 29 and 18 blocks, and a restart of 10 |

**The crowd is bound by the disk,** which read 2.2 GB/s while half of the cores were idle. Its 18 batches have 55 GB of journals, so the roofline is 12.5 blocks a sweep, or 37 with the restart.
Each stop read its own file three times, and the final state kept going home. Both are mended.

A restart used to fetch every block since its checkpoint before it made a move, which we reckon was 5 of its 13 blocks at `400k`. It now plays from a validator's checkpoint: this run skipped 59 blocks in 2.4 s.

Crossing takes 2.4 ns for a byte of journal. Prefetching each section's cells left that as it was, though it took piles of 2 MB from 3.9 to 2.9. It was not kept.

Two million a second gained little. On 32 quiet cores without AVX-512, the slower of blocks 3 and 4 took 3.00, 2.69 and 2.84 s before, and 2.55, 2.47 and 2.81 after. Its 63 processor seconds are the limit.

## The second attempt

| caps; cores; attack | what had changed | clock: mob; apart; crowd | the crowd's sweeps; its restart | most behind | verdict |
| --- | --- | --- | --- | --- | --- |
| 1m; 24; `combs` in turns | the mends above, and a real mob | 39; 32; **61** | 29 and 19; 12 | 88 | failed, with seed 1620679603 |
| 110k; 8, without AVX-512; `lanes` | memory counts the largest state | 34; 16; 50 | 18 at most | 45 | **passed,** with seed 550503607 |
| 1m; 24; `combs` in turns | the next table | 28; 23; 51 | 32 and 13; 5 | at least 88 | no verdict, with seed 3122083976 |

The last run met our own limit of 21 minutes as it ended. It would have failed: it was 88 behind both 8 and 23 blocks after the last liar. The load average was up to 180.
Two more were stopped as they founded their chains, to take a newer build. One at `1m` without turns kept pace, but we stopped it as the mob began, for want of time.

| change | evidence | gain by itself |
| --- | --- | --- |
| A restart plays from saved answers while its state loads | Loading took 12 s, mostly in page faults and reads, and the last moves need no state. | 12 blocks to 5, of which it is down for 3 |
| A route prices a whole rehash at a third of an image, and not at two | The profile showed seven loads in two sweeps. The old price was that of four cores with files in memory. | With the next two rows, a sweep that has the machine fell from 19 blocks to 13. |
| A short way home does not shorten the final state's rest | It went home in mid-sweep. | |
| Reading runs on past a crossing's end | The disk was idle during the last piles. | It gives 2.1 GB/s in a sweep, from 1.6. |
| A survey's upper rows take one core; an image is packed on eight | The mob kept 8 of 24 cores busy. | The mob's slowest move fell from 26 blocks to 22, which may be noise. It still keeps only 8 busy. |

**The roofline.** A crowd's two sweeps read 55 GB each, so at 2.1 GB/s they take 26 blocks, and the clock comes to 32 of its 54. The rest is replay's.
It was 60 behind as the crowd came, so it did not give way for 30 blocks, and the first sweep went at under half speed.

**So replay's pace is the limit now.** With no liars it gained only 16 blocks in 135. Execution waits for each turn's busiest desk, and its helpers spin for 56% of their time.
It also stops for 8 s at each image, every 60 to 75 blocks, since we had no memory for a copy. With the stated 64 GB it would not, but the drill's own spill took 45 of our 125.

The spill is also slower than the disk that it stands for: `dd` reads 1.7 to 2.0 GB/s past the page cache, as the spill does, and 4.3 to 5.2 through it, as a verifier does. We left that as it is.

**Net journals would pass the drill, and protect nobody.** One journal for a whole block would make a sweep of `combs` twenty times smaller, since that attack undoes itself.
But `queues` writes as much and does not. So they were not built. These are one block at `1m` in turns, with no swelling:

| attack | MiB of journal | net | processor seconds for both sweeps of 5 duels in 6 blocks |
| --- | --- | --- | --- |
| `combs` | 183 | 9 | 7.7 |
| `queues` | 165 | 83 | 13.2 |
| `cancels` | 102 | 91 | 10.8 |
| `replaces` | 57 | 37 | 9.2 |
| `transfers` | 30 | 23 | 9.5 |

**Memory.** The largest state has 150 million cells, which needs 35 GB, and we had stated 32. Less room would have cost users, and made the drill easier. So the sizes say 36,
and the drill counts the cells that it cannot reach. Under `lanes` it also raises `diverged`, rightly: that attack opens with balances that escrow does not hold.

## The attacks

The executor alone, in processor nanoseconds for a unit of work, with the books swollen. Each range is five blocks of one run.

| attack | ns | attack | ns |
| --- | --- | --- | --- |
| **`lanes`** | 319 to 364 | `references` | 99 to 110 |
| `combs` | 211 to 283 | `revocations` | 95 to 110 |
| `grants` | 134 to 241 | `takers` | 93 to 114 |
| `queues` | 116 to 221 | `ended`, `removals` | 28 to 114 |
| `keys` | 141 to 196 | `transfers` | 85 to 91 |
| `withdrawals` | 155 to 165 | `cancels`, `sweeps`, `replaces` | 49 to 93 |
| `singles` | 88 to 162 | `kills`, `aliases` | 72 to 86 |
| `walls` | 30 to 128 | ordinary trade | 168 to 211 |

So mending the prefetcher had made `lanes` the slowest, and the drill now uses it. It also fills the room for listed balances, which takes the state from 104 to 124 million cells.
In a turn it needs a signature for each operation, so `combs` stays there. [A later search](slower-blocks.md) ranked the rest, and found slower turns.

## What did not help

We took the rules' thread to be waiting for memory, since the prefetcher has 45% of its time. But ordinary trade, whose books are in the cache, is nearly as slow as `combs`.

| idea | ns a unit, without; with | |
| --- | --- | --- |
| Step the searches between operations, so that misses overlap the rules | 219 to 274; 191 to 277 | [patch](million/rolling-prefetch.patch) |
| Four cores list a frame's cells, and then one runs it | `lanes` 326 to 336; 327 to 352. Ordinary trade 126 to 176; 168 to 185 | [patch](million/shared-lookahead.patch). We think that a line in another core's cache is as far away as memory. |
| 16 or 96 operations at a time, in place of 32 | lost in the noise | |
| Compress journals | 14% with Huffman and 18% with Zstandard, at 300 MB/s or less | not built |
| One journal for a stretch of turns | 24% smaller | not built: a mob would make the probe run its whole batch again |

## Making the drill finish

- **The liars' replay was the slower one.** It runs the same rules on one thread, and hashed as well, so it took 3 s a block. They now take the roots from the verifier's surveys, in all but the mob's batch. Their replay still checks the roots.
- **The mob had been easy.** Its frames were the last few of each stretch, whose witnesses share their hashing. They now lie evenly over it.
- **A window at a million is about 130 GB, and we had 55.** Deleting files that no liar disputes would set off the scrubber, and adding an estimate to the clock would be a guess.
  So files move to memory, and the kernel holds each opening until the disk has given as many bytes. The operator uses 256 nonces over and over, so frames pack to under a quarter there.

## The default caps, for the release

At 4a2e9bb, seed 511405526, `400k` passed with a clock of 76, where it had used 104, and fell at most 32 behind. A cluster at 40,000 a second had the machine's other 16 cores, and shared its disk.

## A million, with the machine to itself

Every earlier run at `1m` had shared its cores with builds and tests, and had been denied the memory for a copy of the state. These had 24 cores alone and `--memory-gb 60`, with no change to the engine.

| attack; commit; seed | clock: mob; apart; crowd | most behind | pace after the last liar | verdict |
| --- | --- | --- | --- | --- |
| `combs` in turns; fd0fdb2; 4197637180 | 29 until block 321 | 47 | | none: the machine was shut down as the crowd came |
| the same; 2619832326 | 32; 28; 53 | 75 | 0.88 | **passed,** with one block of clock to spare |
| `lanes` without turns; fd0fdb2; 2091823691 | 27; 11; 21 | 50 | 0.81 | **passed** |

**Our guess that replay's pace was the limit was wrong.** With no liars it stayed 3 blocks behind. The neighbours and the stops for images had been the cause, and we did not measure those apart.
The crowd is still the narrow place, since its journals are five times as large in turns.

**We offered `1m` on those passes, and took it back before any release.** A reader who had not written the engine built [slower blocks](slower-blocks.md), which a drill of our own attacks could never have shown.
On the same 24 cores, with a swollen state and some tests beside it, `couple` took 4.48, 3.93, 3.01, 2.88, 2.93 and 3.17 s a block (seed 1771533992). It kept 9 of the cores busy.
A verifier would be a window behind within half an hour, so we ran no drill of it.

That is the row's roofline under these rules: one core does 16.4 million units of work in 2.9 s, so a block time holds at most two thirds of what a million needs. [RU92](bugs/RU92-the-span-leaves-out-one-account.md) has the rule that would lift it.
It came too late to build, attack and drill three times.

One change stayed: `init` had stated the same memory at any caps, and now adds what a larger size is stated for.

## A million, under the new span

[The span now counts listed markets](bugs/RU92-the-span-leaves-out-one-account.md), and [no lasting attack](slower-blocks.md#the-last-rule) is over a fifth slower than `combs`. These runs had 24 Zen 5 cores, with tests on four others.

| attack; commit; seed | clock: mob; apart; crowd | most behind | pace after the last liar | verdict |
| --- | --- | --- | --- | --- |
| `combs`; ecef9b9; 3296072689 | 26; 21; 48 | 76 | 0.81 | **passed,** with 6 blocks of clock to spare. A browser's tests may have shared four of its cores at first |
| `quartet`; ecef9b9; 3518307774 | | | | none: we stopped it before its first block, when `hog` proved slower on the executor |
| `hog`; ba20e22; 2078649145 | 25; 22; 47 | 75 | 0.88 | **passed** |

In each, the liars' replay had checked only the first 8 batches' roots. The run without turns was not repeated, since the rule changes no such frame.

So `init` and `decree caps` offer `1m` again. The caps still rest on the attacks that we know, and the last search found slower ones.
