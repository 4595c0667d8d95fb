# A drill that can set a cap

## The problem

Only the drill sets a cap, and the first one left out most of what is slow. Its 200 liars came together, so one pass over the window served them all. Half went to the same few frames, and they put one another out.
Its state was small, its files were in memory, and nobody censored. Its liars ran a whole second engine, so at 400,000 a second one machine filled only 80% of each block.

## Liars with no engine

| option | cost | verdict |
| --- | --- | --- |
| A second engine | a second verifier's cores, memory and disk | It is as slow as the verifier, and a slow liar is an easy one. |
| Noise only | none | The verifier follows the first false hash, so it chooses every other digit of the position. Duels end in light frames. |
| Repeat the hashes that the verifier has posted | none | It needs scouting duels, which warm the verifier's caches. |
| Line heavy frames up with the cuts | none | Chunks are too small to fill a stretch, and a batch can begin anywhere. |
| **One state, hashed only on the way to chosen frames** | one thread of rules, and 7.5 GB | Built. It also checks the verifier's roots. |

Only the last was built; the rest were argued. A liar that must make the last move heads for its frame's first step, whose proof needs only a root. So every liar goes out by proof, and the drill need not wait for clocks or windows.
In those duels a verifier could skip most of the emulation, by stopping at the first false hash. In the mob's it cannot, since it posts that split itself.

## Other choices

- **Censors are added, not played.** Seven validators would store each block seven times. The worst that two can do with a full lane is known, at 13 blocks a move. The liars keep the lane under half full, so that no wait counts twice.
- **1,215 duels in one batch.** In side rooms the liars of later batches back the true root, and are dealt in before the busy verifier. They can avoid that only once the windows have closed, and by then data has stopped.
- **The state is swollen before genesis.** Using up the room takes about 950 million units: 560 blocks at the default caps. Without signatures and journals it takes 2.5 minutes. Sorting the aliases would be quicker, and would give the verifier a tidier tree.
  So a run takes 15.6 minutes, where we wanted 14.
- **A bound on lag was not enough.** A verifier that takes 1.25 block times a block stays within 100 for a whole run. It must now gain after the last liar.

## The attacks

`bench replay --caps 400k --seed 7`, 8 to 10 blocks, one run each, mean seconds a block after the first. The machine was busy, and one command varied by 20%. With 5 cores, anything near 1.4 s is bound by all of them, and not by the rules' thread.

| attack | cores | seconds | processor seconds | MB of files |
| --- | --- | --- | --- | --- |
| `kills` | 6 | 0.80 | 4.5 | 60 |
| `aliases` | 5 | 0.88 | 4.4 | 49 |
| `keys` | 5 | 1.06 | 4.7 | 49 |
| `transfers --decoys` | 5 | 1.12 | 4.8 | 49 |
| `replaces --decoys` | 5 | 1.23 | 5.2 | 62 |
| `revocations`, with 220,000 signatures | 5 | 1.29 | 3.6 | 38 |
| `grants --decoys --echoes` | 5 | 1.31 | 5.9 | 89 |
| `queues --padding` | 5 | 1.41 | 4.8 | 80 |
| `queues --swell 95` | 5 | 1.46 | 7.5 | 90 |
| `queues --forged-every 16` | 5 | 1.48 | 7.7 | 80 |
| `queues` | 5 | 1.51 | 7.3 | 79 |
| `combs --padding --forged-every 16` | 8 | 1.21 | 4.5 | 95 |
| `combs --forged-every 16` | 12 | 1.22 | 6.1 | 77 |
| `lanes --forged-every 16` | 6 | 1.98 | 6.6 | 91 |
| `lanes --decoys --forged-every 16` | 6 | 2.26 | 6.8 | 92 |
| **`combs --decoys --forged-every 16`** | 12 | **2.62** | 7.2 | 78 |

All are from before the prefetcher was mended. It had a budget for each frame, which expired operations used up for nothing. So the exemption of RU80 did buy a slower block: twice as slow, and not by padding.

## Wrong guesses

- Expired transactions at a frame's start blinded nothing, since the prefetcher begins at an operation that runs. Each decoy needs a real one before it.
- The first `combs` spent a signature on each operation, and took 1.94 s. Its frames were light, so it would have made duels easier.
- The first whole run lost 104 blocks on one move, and we blamed emulation. The profile showed 70% in Go's collector: the drill had set `GOMEMLIMIT` just over the live heap. Emulation was 5% of a clean run.
- The old `queues` was weaker than meant. The dealer that kept prices open was also a maker, and its `cancel_all` closed one market's. Under edition 2 its authentic fillers were skipped as malformed. A test now checks every verdict and outcome.

## The runs

Each is one run, on Zen 5 cores that the verifier had to itself. Other work shared the machine's memory and disk. The clock is without censors, so it may reach 54.

| caps; cores | the verifier | drill | clock: mob; apart; crowd | most behind | memory, GB |
| --- | --- | --- | --- | --- | --- |
| 110k; 8 | images and probes | the mob only, not swollen | **98** | 97 | 9.4 |
| 110k; 8 | the same | no mob; the crowd at block 191, and stopped in it | none; 15; **over 85** | over 82 | **32.5** |
| 110k; 8 | a journal for each heavy frame | whole | 28; 9; 33 | 31 | **32.4** |
| 400k; 12 | a mended prefetcher; it may lend its final state to duels | whole, and stopped at block 230 | 36; **over 54**; none | 96 | **33.6** |
| 400k; 12 | the same | no mob, and stopped at block 135 | none; 21; none | 24 | **33.4** |

In the first two, each witness ran up to 63 heavy frames again, on three threads at most. That was 63% of the processor time, and half of the cores were idle.

At 400k the verifier kept within 2 blocks until the liars came, and bore the mob in 26.4 GB. After its restart it held 6.6 GB more, which is one probe. Near its limit the collector took 80% of its time, and replay stood still.
We blamed the restart, but the next run did the same without one: its spare memory lies just at the 1.5 states above which it makes a probe. Until memory ran short, liars who came apart cost that run 6 blocks of clock.

At the caps `1m`, with turns and no swelling, the operator and the validator filled 45 blocks of 45 on 8 cores. The liars' replay had not finished the mob's batch 30 blocks after its seal.
Without AVX-512, the engine alone took 0.56 s and 4.2 processor seconds for the slowest kind of block at 110k, on 8 cores.

## The earlier drill, on release 0.2.0

Each row is one run of `bench drill --attack queues --batches 18 --delay 280` at the default caps, with 3 million accounts. The verifier, one validator, the operator and the liars all shared 6 cores of a Zen 5 virtual machine.
The verifier was down for 6 s, and all 201 false roots were removed.

| more flags | the restart came | most blocks behind | slowest move | clock used, of 159 | memory | the verifier's disk |
| --- | --- | --- | --- | --- | --- | --- |
| none | 242 moves into 201 duels | 83 | 36 | 61 | 7.5 GB | 13 GB |
| none | 259 moves into 201 duels | 67 | 30 | 53 | 7.3 GB | 14 GB |
| `--padding` | before the duels | 31 | 16 | 29 | 6.8 GB | 16 GB |
| `--overtime`, in place of `--batches` and `--delay` | 252 moves into 201 duels | 63 | 35 | 59 | 6.7 GB | 9.5 GB |

At the default floor, with 3 million accounts and 6 Zen 5 cores, release 0.2.0 ran `--attack queues` in 0.67 s for a 2 s block, and 1.32 s with `--no-vector`.
The slowest blocks after the first took 0.91 and 2.21 s. A whole verifier also follows the ledger and keeps history, which the drill includes.
So the default floor is for **8 Zen 5 cores and 16 GB.** On a slower processor, lower it until the drill passes.

The table compares the attacks. It has single runs of that release without surveys, at a higher floor of 850,000 signatures, 4,600,000 work and 38 MiB, on 8 such cores, in seconds a block. The rules ran on one core. The first block is left out, since nothing overlaps it; it took up to 2.8 s.
A frame with `--fresh-keys` is skipped unchecked, so that often helps the verifier. The blocks after the first are slow too if they fill the books, since a virtual machine takes up to 3 s a gigabyte for memory that it has never used.

| attack | mean | slowest | slowest from block 7 on | MB of files a block |
| --- | --- | --- | --- | --- |
| `signatures` | 0.50 | 0.62 | 0.62 | 34 |
| `young` | 0.51 | 0.59 | 0.59 | 33 |
| `transfers --fresh-keys` | 0.40 | 0.59 | 0.59 | 46 |
| `sweeps --fresh-keys` | 0.61 | 1.03 | 1.03 | 53 |
| `withdrawals --fresh-keys` | 0.65 | 0.88 | 0.69 | 41 |
| `references --fresh-keys` | 0.69 | 0.97 | 0.97 | 48 |
| `dust` | 0.69 | 1.37 | 1.37 | 42 |
| `cancels --fresh-keys` | 0.70 | 1.99 | 1.99 | 58 |
| `takers` | 0.77 | 1.41 | 1.20 | 60 |
| `singles --fresh-keys` | 0.80 | 1.49 | 1.49 | 61 |
| `cancels` | 0.82 | 1.29 | 1.29 | 59 |
| `transfers` | 0.84 | 1.25 | 1.25 | 45 |
| `sweeps` | 0.90 | 1.32 | 1.32 | 53 |
| `keys` | 0.85 | 1.08 | 1.08 | 48 |
| `queues` | 0.92 | 1.76 | 1.23 | 78 |
| `queues --fresh-keys` | 1.03 | 1.89 | 1.29 | 76 |
| `queues --padding` | 1.44 | 2.25 | 1.55 | 77 |
| `queues --forged-every 1000` | 1.65 | 3.86 | 1.41 | 76 |

## A run with history on 6b263ea, which was stopped

The default drill ran with `--disk-gb 30` on 12 cores, of whose time the host withheld about a third. It was stopped at block 237, in the mob, and so has no verdict.
The verifier held 28.2 GB before its first restart, where [the last such run](million.md) had 32.4 at block 200. It was 89 blocks behind and had used 65 of its clock, which with the censors' 52 is over the 106 allowed.
It had put out 717 of 1,215 liars. Only a run on cores of its own can say whether it passes.
