# Edition 4's caps

## The problem

The named caps were set for edition 3, in which an ordinary transaction declares 5.2 gas. Under edition 4 it declares 2.56, or 2.70 with the hot skew, and
[the slowest unit](against-edition-4s-prices.md) takes about twice the ordinary one's time. The aims were `400k` on 8 cores, and `1m` on 16.

## `400k`

| the safe limit's gas | for | against |
| --- | --- | --- |
| 3,800,000, as it was | no further decree | It had needed 12 cores. |
| 2,400,000 | It passed with `prongs`. | A block keeps 524,288 for the inbox, which leaves 366,000 a second. And 0.4.0's chains would need two decrees, since one can only halve a chunk's room. |
| **2,700,000** | 400,000 a second while throttled, and one decree | A throttled chain of edition 3 serves about 200,000. |

The cap stays at 4,850,000. Listed markets have no lower prices, and neither has a chain that has yet to upgrade, so either would otherwise lose a quarter of its rate or more.
One table serves both editions. It gives the cores for each, since 8 have not been drilled under edition 3.

## `1m`

`bench replay` filled eight blocks with 2.2 million signatures and 5.5 million gas, on 16 idle Zen 4 cores, from which the host withheld under 0.1%. That was before the last prices.

| | seconds for a block, after the first two | processor µs for a transaction |
| --- | --- | --- |
| `prongs --splinters` | 2.2 to 2.6 | 9.3 |
| `harrows --splinters` | 2.2 to 2.6 | 8.8 |
| the exchange mix, scaled from 8 million in small blocks | 1.5 | 6.1 |

Half of the cores stood idle, so the rules' thread is the limit. **A million cannot be the safe limit.** At 1.4 s for a block it is 1.3 million signatures, and the caps must rest on the throttle.

## The runs

All had 3 million accounts and a swollen state, on cores of their own in a Zen 4 machine whose other cores ran builds and tests.

| caps; cores; attack | rules | clock: mob; apart; crowd, of 54 | most behind | withheld | verdict |
| --- | --- | --- | --- | --- | --- |
| `400k` with 2,400,000; 8; `prongs` | the draft, before earmarks and the last prices | 33; 25; 44 | 53 | 0.1% | passed; seed 114908437 |
| `1m`, with caps of 2,300,000 signatures and 5,800,000 gas; 12; `prongs` | the draft, before the last prices | **58** | 91 | 2.7% | **failed,** and stopped in the second wave; seed 2211960634 |
| `110k`; 8, without AVX-512; `depths` | frozen | 34; 19; 28 | 45 | 0.8% | passed; seed 1194458922 |
| `400k`; 8; `depths` | frozen | 32; 18; 34 | 49 | 0.7% | passed; seed 3983849727 |

`prongs` has a signature for each operation, so at `400k` it cannot use the cap's gas. `depths` uses all of it.

At `1m` one move of the mob's took 53 blocks, against 27 at `400k` on fewer cores. That grows with the batch, which the mob disputes at the caps and not at the safe limit.

Such frames are too light for journals of their own, so the probe runs each disputed group again, and then hashes it frame by frame, one group after another. A trial of those steps on busy cores took 17 ms and 15 for
a group of 9,000 transactions, which is 19 blocks for the mob's 1,215. The rest of the move was not profiled. A first guess, that the probe ran without the scout, was wrong.
