# Against the merged rules, the new scout and the exact witness

## The problem

Three things changed under the promise that an honest challenger never loses. One package now runs editions 2 and 3. The rules' thread
was made lean, with a new scout. And a witness holds only the cells that the native rules use, so no spare cell hides one that only the
guest reads. A model that wrote none of them read them and tried to break them.

**No root, journal or witness was wrong. Two blocks were slower than `crosses`, and one kind of order passes the tested ceiling of
instructions for a unit.**

## Roots and witnesses

| what was compared | how much | differences |
| --- | --- | --- |
| the guest on each frame's witness, the native rules and the model: random, spoiled, forced, deposit, listing and upgrade frames and turns, editions 0 to 3 | 912 chains, on 114 fresh seeds | none |
| the guest on each frame's witness against the executor's journal, on four cores: every attack, with three sets of tricks, editions 0 to 3 | 42,624 frames, 2 seeds | none |
| journals, roots and outcomes of as many frames, against a build of 324df42 | 2 other seeds | none |
| `bench replay`'s root against that build: four mixes, listed markets, turns, editions 0 to 3 | 10 runs of 160,000 transactions | none |
| all tests of `machine`, with edition 2 made the newest | 55 pass; 7 fail, since they expect edition 3 | no wrong root or missing cell |

Reading found nothing either. Edition 2 now reads cells of region 5 that its image does not, and they are empty, since every write there
is behind a switch or an encoding of edition 3. `foundHolding` finds nothing in a trial, so a witness has the whole path. The scout can
read a cell as the wrong type for a market past the last, but every walk without a bound starts at a root.

An upgrade's frame that names an unknown image now starts the draft's rules, where it ran the newest. The ledger builds none with an
image of zeros, but three tests did.

## Slower blocks

Figures are seconds of the executor's processor time for one block at `400k`, on one core, with 3 million accounts and no swelling.
The machine was a busy Xeon, whose host withheld under 0.1% of the time. Blocks took turns on one state, or ran side by side.

| block | seconds | `crosses` beside it |
| --- | --- | --- |
| `crosses` as it was, with a fifth of its operations failing | 1.22 to 1.25 | |
| the same, with takers that have no gas to fill | 1.34 to 1.36 | 1.22 to 1.25 |
| the same, with cancel-alls that have no gas to remove | 1.68 to 1.71 | 1.22 to 1.25 |
| **`bluffs`,** which has both, before the mend | **1.84 to 1.86** | 1.29 to 1.35 |
| `bluffs` after it | 1.05 to 1.14 | 1.36 to 1.38 |
| `crosses` under grants | 1.42 to 1.96 | 1.30 to 1.52 |
| `crosses` at prices that fork at every digit | 1.39 to 1.46 | 1.30 to 1.52 |
| **`depths`,** which has both, and ids of one byte | **1.64 to 1.77** | 1.27 to 1.48 |
| orders under grants that walk every path, and cannot pay to rest | 1.08 to 1.63 | 1.30 to 1.52 |
| transfers that each free a listed balance and make one | 0.91 to 1.31 | 1.30 to 1.52 |

For `depths`, those are the last 9 of 12 blocks. The first three took up to 2.01 s, while `crosses` took up to 1.85. A run whose
neighbour ended early gave 1.70 to 2.57 s.

- **`crosses` was weaker than meant.** With every lane listed, its one anchor passed the limit of 65,535 open orders. The tests' states
  were too small to show it.
- **`bluffs`.** The scout sized its guesses by all of a frame's work, though only the spare and the extras can pay for a removal or a fill.
  So the fixed work of other orders bought some 30 cold cells for each cancel-all of one unit. It now counts only those, and charges a
  cancel-all two branches where it charged one. The two changes were not timed apart. `singles`, `cancels`, `scatters`, `snipes` and
  `takers` were no slower. Honest traffic took 919 to 970 ns an operation, and had taken 912 to 1,160.
- **`depths`** does real work, so no change to the scout's budget removes it. It writes 71 MiB of journal where `crosses` writes 61.

Not built: bluffs beside real spare work, which can still use up its budget; sweeps and tripped switches, which have no scout, but whose
8 units an order seem to pay for their misses; and addresses that share a set of the cache. No block was timed in turns or on a swollen state.

## Larger witnesses and longer frames

| the dearest frame of | cells | MB | million steps | a move, in ms |
| --- | --- | --- | --- | --- |
| `snipes` | 41,513 | 5.8 | 10.4 | 172 |
| `depths` | 59,775 | 7.9 | 12.1 | 168 |
| `depths`, on a swollen state of 300,000 accounts, with less beside it | 67,450 | 7.8 | 12.9 | 120 |

The first guess was that failing orders would give the largest witness. They came to 37,000 cells, because ids of five bytes filled the
frame at two thirds of its work.

The steps of `depths` were more than any test had reached. The test of orders that join a queue used a founding market, where a balance
is one cell. In a listed market, at the ends of the longest paths, under a grant and with both rooms crowded, such an order takes
**1,486 instructions a unit, and the ceiling was 1,300.** A frame that runs out of steps would be void in the machine and applied by
verifiers, so whole frames were tried:

| a frame of such orders | million steps, of 16.78 |
| --- | --- |
| sales with ids of one byte, and expired operations in every byte that is left | 14.82 |
| the same, where each makes a fork | 14.64 |
| either as a turn, with no such filler | 13.15 and 13.17 |
| bids, whose deep price takes five bytes; as a turn | 12.53; 11.86 |

These fit, with 12% to spare, and a test now runs the first. The image is frozen, so the ceiling cannot be met again.
They were not the worst: a dearer order and a denser filler [run out of steps](bugs/GM900-a-legal-frame-runs-out-of-steps.md).
