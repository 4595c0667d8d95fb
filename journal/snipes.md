# An honest challenger lost at the default caps

## The problem

With the attack `snipes`, release 0.4.0's honest stake went out by its clock, in two drills of two on 12 Zen 5 cores. `lanes`, the attack that
had set the caps, used 22 blocks of 159. Two causes were named: witnesses of 54 MB that came at six a block, and blocks that took over 2 s.

All figures here are from a 2.3 GHz Xeon virtual machine with AVX-512, whose one thread is slower than Zen 5's, unless they say otherwise.
Its host withheld under 0.1% of the processor time. Builds and tests filled its other 16 cores during most runs.

## The witnesses

We took the size for a fact of the attack: its makers lie far apart, so their paths share little. The plans all followed from that.

| plan | what became of it |
| --- | --- |
| Make witnesses on every core | Not needed. It takes the stretch's changes as an overlay, for cells and for hashes. |
| Let neighbouring frames share one hashed state | Not built. Every hash above the 20th level differs between any two heavy frames. |
| Keep paths only for cells that are written | Not built. A liar can dispute a read, which would cost a third pass of the probe. |
| Save the emulator's bookmarks with a witness | Not built. By a profile it would halve the last two moves, which is about 6 blocks of a mob's clock. |

Counting ended all that. A frame's guest made 59,000 loads, and its witness had 275,000 cells. The rest were
[the prefetcher's guesses](bugs/GM800-a-witness-held-the-prefetchers-guesses.md).

| `BenchmarkWholeDuels`, `snipes`, 12 cores, one run each | saved witness | processor ms for a duel's last two moves |
| --- | --- | --- |
| release 0.4.0, 139 duels | 51 to 56 MB | 1,256 |
| no guesses in the witness, 556 duels | 5 to 6 MB | 91 |

With that alone, the drill's mob took 27 blocks of clock, while replay still needed 2.3 s a block.

**A change that gained nothing.** Every move waits for the probe, which built each witness's whole tree. It now writes only the saved bytes,
and other cores expand them. On a quiet EPYC, the first moves of 450 duels took 12.0, 12.7 and 13.6 s before, and 11.7, 12.3 and 12.6 after, which is
noise. The probe's time is in the trial's cache misses, about 9 ms a frame, and in each stretch's survey. The change stays because it leaves one way to
make a witness, and checks each against its root.

## The blocks

[The lean thread](lean-thread.md) halved `snipes`. [A search against it](against-the-new-scout.md) then found `bluffs`, which was mended, and `depths`, whose
work is real. With a swollen state, `depths` takes the rules' thread 2.0 s at 4.85 million gas, so a challenger that is once behind stays behind.

| option | ordinary trade | why |
| --- | --- | --- |
| keep 4.85 million | 400,000 a second | It may pass on Zen 5, but we could not show that. |
| lower the cap and the safe limit to 3.8 million | 300,000 | Every chain pays, and at all times. |
| **lower only the safe limit** | 400,000, and 300,000 while throttled | Chosen. The throttle exists, and a backlog is weighed against the caps. A bond can now slow a chain by a quarter. |

`1m` needs 24 cores and 138 GB of disk for a drill, and was not run. Its plain frames alone have 4.1 million gas, so it is no longer offered.

## The runs

The clock is without censors, so it may reach 54.

| caps; cores; attack | build | clock: mob; apart; crowd | most behind | verdict |
| --- | --- | --- | --- | --- |
| `400k`; 12; `snipes`, the mob alone | no guesses in witnesses | 27 | 60 | stopped; seed 586265143 |
| 3.6 million gas; 12; `snipes` | the same, with builds on its own cores too | 42; 30; 48 | 82 | stopped after the crowd; seed 4072436135 |
| `400k`, with a safe limit of 4.85 million; 12; `snipes` | 23ab8da, with the lean thread | 26; 14; 34 | 46 | **passed;** seed 276043139 |
| `110k`; 8, without AVX-512; `snipes` | d929b0d | 31; 14; 36 | 33 | **passed;** seed 3955166833 |
| `400k`, with a safe limit of 4.85 million; 12; `depths` | 1577adc | 35; 20; none | 69 | **failed:** with no liar and an idle machine it gained 2 blocks in 75, so we stopped it; seed 4073321601 |
| `400k`; 12; `depths` | 1b57e61, with the safe limit at 3.8 million | 32; 19; 30 | 56 | **passed,** on an otherwise idle machine; seed 482578959 |
| the same | 7a8a691 | 28; 13; 26 | 41 | **void,** by [GM910](bugs/GM910-the-drills-operator-went-by-the-drafts-prices.md); seed 2587435298 |
| the same | ab381e7, with that mended | 38; 18; 31 | 64 | **passed,** with tests on the machine's other 16 cores; seed 2422778820 |

A stray test run shared the verifier's cores for the last 5 minutes of the fourth run, and the first 2 of the fifth.
In the run of 1b57e61, the challenger throttled 238 blocks of 390, and took 0.63 of a block time for each at the end. So the safe limit has slack, and could rise a little.

## What stands in the way of higher caps

- **The rules' thread.** Under `depths` it is always busy, and over half of that is the prefetcher, waiting for memory. Gas does not price those misses.
- **Forged frames.** One in 16 makes every frame be checked alone, which takes 2.5 cores at `400k`.
- **The probe.** A mob's first moves take 17 to 27 blocks, on one chain of patch, trial, hash and copy.
