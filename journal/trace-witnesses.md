# Answering 511 duels at once

## The problem

A verifier may owe a move in 511 duels in one block, each inside a different frame. The costliest round is the one in which they
all enter their frames: each needs a witness, the rival's 64 hashes checked, and 64 of its own. `BenchmarkDuels` in
`internal/trace` is that round: 3 million accounts, the exchange mix, frames of 256, four batches of 1.2 million, 8 cores.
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
