# Against edition 4's prices

## The problem

[The prices](edition-4-prices.md) were about to be frozen, and only their author had attacked them. A model that set none of them read the
rules for unpriced work, and then measured. **It found a frame over each ceiling, a larger witness and slower blocks.** Two prices rose, and the
scout and the decoder changed. The search ended with the time, and not because a round found nothing.

Times are from a Zen 4 virtual machine with 3 million accounts. Its load was 55 to 245 on 32 cores, and the host withheld 11% early on. So
[the trials](against-edition-4s-prices.patch) keep several attacks in one process, and run a block of each in turn. A figure is the thread's
processor time, as the median ratio to the exchange mix's in the same round. Two ratios of one attack differed by up to a quarter.

## Steps and cells

The tests with every term had only asks, and one order for each maker. A bid holds its fee too, and a long `cancel_all` is not diluted by its
cheap first unit.

| stretched, for a unit | ceiling | before | after |
| --- | --- | --- | --- |
| a plain `cancel_all` of bids with every term, each the best and alone at its price | 2,400 steps | **2,574** | 1,721, with a removal at 3 |
| plain fills of such bids, whose makers' wallets lack the base | 2,400 steps; 30 cells | 2,333; **31** | 1,759, and under the ceiling, with a fill at 4 |
| an owner's `revoke_key`, for its one unit | 2,400 steps | 2,162 | |
| a paying key's transfer of a listed asset, with a fee | 2,400 steps | 1,553 | |

No frame could have overrun: 2,574 gives 13.3 million steps of 16.8. `crossed_test.go` in `machine` has all four.

| option | why, or why not |
| --- | --- |
| Raise the ceilings | That gives up the quarter of the steps that covers the next miss. |
| Shorten the guest's removal | It needed 350 steps, and would have left no margin. |
| **A removal costs 3** | The mix declares no more for it. |
| **A fill costs 4** | The mix declares 2.56 a transaction for 2.44, and its hot skew 2.70 for 2.57. That 5% is the cost. |

## The witness

A frame has only 256 signatures, but one taker can meet hundreds of makers. Each maker's cells lie far from any other's, so each needs more
hashes than those of `depths`, where one account has many markets.

| the dearest frame of | cells | witness, MB | million steps |
| --- | --- | --- | --- |
| `depths` | 36,953 | 5.3 | 7.4 |
| `reaps`, with a fill at 3 | 28,690 | **6.9** | 5.2 |
| `reaps`, with a fill at 4 | 21,653 | 5.6 | 3.9 |

A maker of `reaps` uses 19 cells. Lone prices, shared roots and a quote in the wallet could add about five. We did not build that.

## The thread

| attack | what is new | units a signature | time for a unit, by the mix's |
| --- | --- | --- | --- |
| `duds` | orders under grants that cannot pay to rest, on deep names and at cold, deep prices | 2 | 1.9; 1.9; 2.0; 2.2 |
| `tines` | the asset is in the wallet, and the key has outlived its account's others | 2 | 1.9 before the mend; 1.7; 1.8 |
| `prongs` | the same | 2.5 | 1.8; 1.7; 1.7 before; 1.5; 1.4; 1.8 |
| `harrows` | its makers' sweeps are under way | 4 | 1.5; 1.8 |
| `alms` | paying keys, with both balances in wallets | 1 | 1.6; 1.8 |
| `rakes`, `misses` | as `harrows`, and the asset is in the wallet | 3; 2 | 1.6 for both |
| `reaps` | one taker for 383 such makers | | 1.1 |
| `depths` | nothing | | 1.0 |
| `earmarks`, `releases` | the operations on earmarks | | 0.3 for both |
| `picks` | as `rakes` | 4.5 | 1.5, with a fill at 3 |

The last figure of each row but that of `picks` is with a fill at 4, which makes the mix's unit 5% shorter, and on the busiest machine.

- **A mixture is slower than any one attack.** At 2.86 units for each signature, `duds` on 57% of the signatures and `harrows` on the rest
  fill both caps. By those last figures that takes 1.25 times as long as `prongs`, and 1.15 at 2.5 units. That one is not built.
  But `duds` now spends the rest of the gas on orders that rest, and their cancels. At 2.86 its block took 1.13 times as long as that of
  `prongs`, and that of `harrows` 1.07.
- **These attacks left no signatures to the fillers, so nothing was forged,** and every joint check passed. `--splinters` spreads them over
  all frames, with forged ones between. All of replay then took 12.7 µs for a transaction of `prongs`, and 9.4 without, in one run each.
  `duds` writes two thirds as much journal, and has not been timed in a whole replay. So the drill's default is `prongs --splinters`.
- **Accounts that share a root,** four to each, changed `duds` by +4% and `prongs` by -3%, which is noise.
- **Journal.** `tines` writes 27 bytes a unit, and `prongs` and `alms` 21, as the mix does.

| mend, with no change of roots | without | with |
| --- | --- | --- |
| Scout a signer's note, once its keyring has come: `prongs`, in ns a unit | 497; 523 | 438; 429 |
| the mix, in the same runs | 298; 265 | 305; 281 |
| Scout the key of a maker whose sweep is under way: lone reads in a block of `reaps` | 5,080 | under 411 |
| the same: `picks`, in ns a unit | 442 | 437, which is noise |
| Stop decoding a frame with more operations than units: seconds for a padded block of `revocations` | 0.58; 0.40; 0.52 | 0.26; 0.17; 0.23 |

| idea that lost | figures |
| --- | --- |
| Scout the next window between the operations of this one | In a loop, a prefetch took 8 ns and some arithmetic 13. Together they took 19 to 25 in groups of 8 or more, and 40 singly. So nothing overlaps, and we built no more. |
| Windows of 12, 16, 24, 64 or 128 operations | `prongs` took 434, 402 and 450 beside 429; and 483 and 546 beside 438. `duds` gained from none of the first three. |
| Groups of 8, 32 or 64 prefetches | No gain beyond the noise. |
| Prefetch to the second level, or past the cache | The mix took 335 and 311 beside 308, and `duds` 631 and 666 beside 624. |
| Skip the price's walk for an order that cannot pay to rest | Not built. The scout must walk first, and one unused unit of spare would make it. |
| A dearer order | The mix is mostly orders, so both sides would scale. |

## Read, and not timed

- **Guards and approvals** cost 32 units or more, for at most about 20 lone misses. A step is hashed once, by the decoder.
- **References whose names are ground** make each account's index a chain, and one set of names serves all accounts. The scout walks it for a
  payment or a release. Forgetting walks unscouted, but only after 90 days, and by our count stays under `duds`.
- **A forced `cancel_all` with no work left** makes one search for its one unit. A forced frame has at most 256, so they add 0.4 million steps.
- **Cold near prices.** A near price is within 1,024 ticks of the best. The best can only recede as prices are emptied, which was paid for.
- **Stock.** An order pays for its depth and its grant when it rests. So a few blocks of nothing but cancels can be slower than the average.
- **Young keys.** A block has at most one first frame, so a key that a block makes is free to name two blocks later at the earliest.
- Not tried: 16 founding markets, and these ratios on a swollen state.

## What stands in the way of two million

A safe limit of two million needs the slowest 2.56 units to take 375 ns. In their best rounds `duds` took about 1,000, and the mix itself about 500.

- **Memory.** By our count `duds` reads about 25 cold cells for 2 units. Asking for them is 39% of its time, and 30% of `tines`'. At this machine's best of
  8 ns each they alone are 260 ns for 2.56 units, and that time does not overlap with other work.
- **The same paths are walked twice,** by the scout and by the rules, whose walks are 19% of `duds`.
- **No price can tell** an attack's cold account from the mix's busy one.

So one thread will not get there. It needs shorter paths, such as a hash table for names, or a second thread that only reads. Both need a new edition or a new state.
