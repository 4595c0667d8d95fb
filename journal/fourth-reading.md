# A fourth reading of the open game

The reader, a model that wrote none of it, read R6, R12, step 2 and the uses of the clock against the code, and played two doubts on the production rules, pool and strategy.
The adversary has any amount of money, the operator's key, and two of seven validators. The safety argument held. Two stated figures did not. The manual now gives the true ones, and the rules are unchanged.

## What broke

### 1. An outage of under 91 blocks can lose

The clock of 159 leaves 91 spare, but a backing still lives 70. One that is queuing when its verifier goes down expires, and A5 fails.
A liar opened the window in block 2, and queued 20,478 more stakes on its root just ahead of a lagging verifier. Sound blocks took 200 backings.

| life | first sent | down from | for | outcome |
| --- | --- | --- | --- | --- |
| 70 | 140 | 212 | 91 | **false root final in block 302** |
| 70 | 154 | 228 | 72 | **the same** |
| 70 | 140 | 212 | 69 | honest backing lands in 284 |
| 97 | 140 | 212 | 91 | lands in 284 |

A drill has lagged by 164 blocks. The random scenarios keep outages under the life, and the 91-block row has no siege.
Either promise under 70 blocks, or raise the life, which lengthens the longest window, the bounds and R12's limit.

### 2. 211 stakes can pass 300 blocks

That row of the bounds needs "and no crowd". 209 stakes on the true root saved their entries for later batches, and spent 160 every third block from the window's end.
With one early liar, the batch took **399 blocks**, and the crowd lost nothing.

## What held, by reading

- **Replay a move in another duel, or after the switch.** It names the duel and depth, and the counter survives the switch.
- **Crowd moves out by bytes or slots.** The game fills first, and genesis checks that the brake, backings and bundles fit.
- **Pass a load of 24,048 by sharing the large room.** The pairs of all forks are summed, and a fork whose room shrinks is dealt again in that block.
- **Hold the large room with a false chain's fork.** The earliest contested batch has it, and false chains go when their batch is decided.
- **Stop the game through R12.** It refuses only chunks and inbox items. Seals, moves and decisions go on.
- **Pile up empty batches during a stop.** A batch needs a frame.
- **Outlast the 64 open batches with the longer clock.** They span 960 blocks, against 620. The sums for 30,331 and 136,346 are right.

## Not checked

Consensus, the machine, signature code, the verifier's storage, the count of 93 rounds, and anything on a cluster or under load.
