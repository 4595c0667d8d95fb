# A lean rules thread

## The problem

One thread runs the rules, and a block of the attack `snipes` took it over 2 s. A prototype, which was a copy of the rules on one flat mapping
of 64 TB, had run an ordinary transaction in 0.35 µs against 0.89, on Zen 5. The product needs one source, no further copy of the state, and
thousands of small stores in a test.

## The limit

Figures are from a virtual machine with 32 threads of Emerald Rapids, and 3 million accounts. In 1 GB on huge pages, a lone miss took 253 ns,
and one of a batch 12 to 15. After a batch of 4,096 each cell cost 27 ns again, against 5 after 64. So the host's pages seem to be small,
and a window must fit the TLB.

An order of `lanes` reads about 28 cells, by our count, and a block has 1.2 million. So memory alone allows 0.5 s. An ordinary transaction
has about 8 cold cells, or 0.11 µs.

## What each change gained

Other work kept the machine's load between 50 and 260, and one binary's runs differed by half. The host withheld under 0.1%.
So from the third row on, the variants ran at once on one core, from a saved state, and a figure is the thread's processor time. That includes
decoding, which is a tenth. They then agree within about 2%, but only within a row. Every variant gave the same journals.
[The trials](lean-thread/trials.patch) have that harness, on c69ff08f.

| change | ms for a block at `400k`, without and with |
| --- | --- |
| Keep old values in a buffer that stays in the cache | exchange 1,006, 978: noise, until the next row folds more often |
| The scout: lists by kind, makers and cancel-alls side by side, the keyring, and a fold for each window | `snipes` 2,648, 1,061; `scatters` 1,699, 1,199; `lanes` 1,852, 1,723; exchange 992, 774 |
| of which guessing makers ahead | `snipes` 1,744, 1,049 |
| of which following small cancel-alls ahead | `scatters` with one order each 1,262, 873 |
| A directory of two loads that Go inlines, and a list of folds in place of a number for each cell | `lanes` 1,649, 1,499; exchange 1,013, 947 |
| Use the holding that the scout found | `lanes` 1,499, 1,414 |
| No test for nil in the directory | `lanes` 1,566, 1,535 |
| Scout prices near the best too | exchange 887, 874 |
| Fetch a decoded frame from its core | exchange, on two cores in turn, 673, 641 |
| Hash references on the decoder, and scout their index | `references` 1,208, 1,028; 750 with a core to decode |
| Check new keys on the decoder | not timed alone; see `keys` below |

## In all

These are of 991b114e and c57cf03f, three times each in turn, on a 32-core EPYC virtual machine that ran nothing else. The host withheld 0.7 to
4 processor seconds of a run's 1,400. The states were not swollen. `BenchmarkAttack` ran nine attacks at once, with decoys and events.

| ns for a unit of gas, by run | before | after |
| --- | --- | --- |
| `snipes` | 428; 475; 407 | 231; 172; 220 |
| `lanes` | 406; 344; 344 | 289; 251; 278 |
| `crosses` | 363; 344; 320 | 293; 264; 304 |
| `scatters` | 330; 349; 321 | 233; 203; 232 |
| `combs` | 291; 275; 271 | 279; 200; 244 |
| `grants` | 230; 268; 262 | 208; 159; 250 |
| `references` | 245; 260; 254 | 209; 169; 215 |
| `keys` | 256; 251; 267 | 154; 132; 145 |
| `queues` | 216; 240; 240 | 164; 159; 206 |

| `bench replay --caps 400k --decoys --forged-every 16` on 12 cores: seconds for blocks 4 to 9 | before | after |
| --- | --- | --- |
| `snipes` | 1.95 to 2.45 | 0.96 to 1.26 |
| `lanes` | 1.57 to 2.10 | 1.37 to 1.84 |

So of those attacks the slowest has gained a third. A search by another then found two slower ones. `bluffs` used a fault of this scout, which
took its allowance from all of a frame's gas, and e39d9cdf mended that. `depths` does real work, and took a quarter longer than `crosses`.

| `BenchmarkRun` on 2 cores: ns for a transaction | beside those attacks, before | after | alone, before | after |
| --- | --- | --- | --- | --- |
| the exchange mix | 1,139; 1,127; 1,131 | 911; 881; 1,058 | 888; 1,013; 858 | 884; 879; 804 |
| its hot skew | 978; 894; 813 | 1,017; 836; 892 | 774; 957; 933 | 812; 801; 754 |
| transfers | 259; 274; 247 | 312; 281; 318 | 233; 361; 272 | 274; 389; 270 |

**The target of 0.4 µs was missed by far.** On that processor, alone, an ordinary transaction gained nothing that passes the noise, and
transfers may have lost up to a fifth. We did not find why. They took 283, 294 and 262 without the fetch of a decoded frame. On the Intel
machine, at once on one core, the three went from 1,206 to 1,011, from 1,368 to 991, and from 449 to 434.

## What lost

| idea | without and with | why not |
| --- | --- | --- |
| [One table of 2²⁴ chunks](lean-thread/one-table.patch), mapped and never backed; with the holdings | `lanes` 1,414, 1,466; exchange 940, 979 | It lacked the list of folds, which so is worth more than a load. It needs a mapping for each writer. |
| Flat cells | not built | They save one load more than that table. They need page faults that nothing prices, and memory that Go does not count. |
| Journals from a further copy, on another core | not built | It would save one copy within the cache for each cell, and cost 8 GB. |
| Stores that pass the cache, for a fold's result | `lanes` 1,329, 1,312; exchange 907, 889 | Within the noise, for more assembly. |
| Windows of 16 or 64 operations, and not 32 | `lanes` 1,413, 1,431 and 1,386, 1,395; exchange 907, 882 for 64 | The worst case does not gain. |
| Asking for 8 cells at a time, and not 16 | `lanes` 1,535, 1,561 | |
| A profile-guided build | `lanes` 1,896, 1,796; exchange 853, 819 | 5% again, for compiling every package twice. |
| Keep an old value with no branch, and count it only if it is new | `lanes` 1,530, 1,507; exchange 1,006, 996 | Within the noise. |

## Wrong guesses

- We expected most from flat cells and journals. Half of `snipes` was lone misses on the way to makers, and the old scout added to them: it
  fetched 32 makers for a taker that bought one.
- The first directory was slower than it looked. Go tests an array's pointer for nil by loading its first byte, and all shelves start in
  one set of the cache.
- An allowance for guesses cannot be made safe. One that is kept for a frame can be used up by transactions that do not run. One that is not
  lets those transactions waste a walk each. So the scout also fetches as an operation runs, and we timed it with no allowance: `snipes`
  then costs about what `lanes` does.

## What stands in the way

No part is large any more. In `lanes`, waiting for prefetches is 12%, the scout's other work 18%, walking the same paths again 15%, and edits
and folds 19%. An ordinary transaction is bound by instructions: the scout is 22%, edits and folds 21%, and the operations most of the rest.
The prototype's 0.35 µs also signed in on the decoders, which is a second writer. The worst case needs prices that count links.
