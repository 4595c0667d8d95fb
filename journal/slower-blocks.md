# Slower blocks than the drill's

## The problem

Caps are safe only if the drill's attack is the slowest, and the engine's authors had chosen it. So a model that did not write the engine read the rules and the prefetcher, ranked [what was left](million.md#the-attacks), and built six more.

**Without turns, `lanes` stands. In turns, `combs` did not:** three attacks were slower. One is mended, and two [changed the span's rule](bugs/RU92-the-span-leaves-out-one-account.md). Figures are under the old rule, until [the last section](#against-the-new-rule).

Figures are from `BenchmarkAttack` in `internal/lab/hostile`: the executor alone, in nanoseconds for a unit of declared work, which in turns is the span. A range is the blocks of one run, after the first two.
All ran on 32-core Zen 3 virtual machines, up to ten at once, with 3 million accounts and **no swelling.** Swollen runs met our time limit there, and our Zen 5 was too busy to time threads that spin.

## Without turns, at `400k`

| attack | ns | attack | ns |
| --- | --- | --- | --- |
| `feints --decoys`, before its mend | 450 to 496 | `swaps --decoys` | 203 to 218 |
| `crosses --decoys` | 430 to 494 | `queues`; with `--twins`; with `--burst` | 149 to 281; 158 to 271; 139 to 270 |
| **`lanes --decoys`** | 395 to 594 | `takers --burst`; `grants --burst` | 146 to 233; 138 to 251 |
| `scatters --decoys` | 394 to 424 | `sweeps`; with `--burst` | 109 to 129; 106 to 143 |
| `combs --decoys` | 327 to 431 | `singles --twins` | 100 to 113 |
| `lanes --twins`; `combs --twins` | 291 to 383; 232 to 361 | `dust`; `young` | 97 to 105; 34 to 46 |

`young` spends its time on signatures, which this leaves out. In three more runs after the mends, the medians were 386, 393 and 334 for `lanes`, and 415, 374 and 362 for `crosses`. So those two are level.

## In turns of 512, at `1m`

| attack | ns | MiB of journal | attack | ns |
| --- | --- | --- | --- | --- |
| `loner`, before its mend | 880 to 956 | 118 | `transfers`; `dust` | 381 to 487; 259 to 582 |
| **`couple`,** in one block with 300,000 accounts | 879 | 38 | `queues`; `grants` | 299 to 432; 333 to 431 |
| `swaps`, before its mend | 709 to 797 | | `sweeps`; `cancels`; `singles` | 222 to 430; 180 to 433; 246 to 385 |
| `lanes`, now with three operations to a signature | 512 to 554 | 166, swollen | `replaces`; `takers` | 210 to 318; 181 to 196 |
| `crosses` | 484 to 516 | | `kills`; `removals`; `walls` | 110 to 293; 117 to 212; 119 to 186 |
| `combs` | 469 to 487 | 196, swollen | | |

Turns of 2,048 gave 443 to 467 for `combs`, 556 to 572 for `lanes` and 913 to 939 for `loner`. In the whole engine, `couple` took 3.7 s a block. These are the steps, from timers that were not kept:

| | plan | draw | serve | close | name and lodge | cut |
| --- | --- | --- | --- | --- | --- | --- |
| `combs` | 28 | 19 | 306 | 43 | | 30 |
| `swaps`, mended | 33 | 59 | 96 | 81 | 47 | 17 |
| `loner`, mended | 54 | 156 | 256 | 262 | | 27 |
| `couple` | 45 | 181 | 106 | 358 | 118 | 38 |

## What was mended

No mend changes an outcome or the guest. Each is three pairs of runs, in turn.

| attack | what it used | mend | before | after |
| --- | --- | --- | --- | --- |
| `feints` | A cancel-all in a listed market costs one unit, and set off about 17 fetches with no budget. | It spends the budget of the work that could remove an order. | 400 to 488 | 87 to 124 |
| `swaps` | One core made and freed every listed balance, outside the span. | Shards make theirs past the pool's end. One core works out which cells the rules would take, and the shards move them there. | 664 to 716 | 307 to 412 |
| `loner` | One shard walked an index for every draw, and twice for every letter. | A tighter loop, and one walk for a letter. | 1,493; 806; 1,264 | 1,100; 776; 928 |

The host was busy in `loner`'s first and third pairs, and the quiet one gained only 4%.

## The roofline for two million a second

The target is 1.4 s for the worst block on 32 cores. This is one profile of `bench replay --attack combs --turns 256 --forged-every 16`, at a width of 8 and a span of 2.85 million, on Zen 3. Its blocks took 4.22, 3.61, 2.48 and 2.49 s.
We raised the floor's signatures and bytes but not the block's, so they had 1.55 million signatures each, where [the earlier runs](turns.md#figures) had about 2.3 million.

| part | processor seconds for a block, over all four |
| --- | --- |
| signatures, with the search for forged frames | 16.9 |
| execution: desks; draws and letters; decoding and cuts | 6.8; 1.7; 1.2 |
| its helpers' spinning | 10.8 |
| hashing the state | 5.3 |
| moving memory: packing journals; patching the mirror; splicing events | 2.5; 3.0; 2.1 |
| system calls; the collector; the rest | 1.7; 0.6; 7.8 |
| all | 60.4 |

| bound | seconds | |
| --- | --- | --- |
| all cores, with no spinning | 1.55 | 49.6 over 32 |
| the span, for `combs` | 1.3 | 2.85 million at the 455 ns of the executor alone, at a width of 4. Beside the other work it took 870, and its thread was nearly always busy |
| one shard, for `couple` | 3.7 | 22.4 million units at 163 ns, on any number of cores. Reckoned from a width of 4 |

**So this machine cannot reach 1.4 s, and under the span of that time no machine could.** We found no cheap gain. The largest waste is the spinning, but without it the first bound still stands.

## What went wrong

- **We said that `combs` was the slowest again once `swaps` was mended.** The manual had named the busy account in the same sentence as the freed balances, and we had reckoned it at about 535 ns.
- **Swelling in turns had skipped the listed balances.** Their transfers were made into turns, which the rules refuse. No drill had used `lanes` in turns.
- The new mend's first bound on a turn's new balances was a frame's work. A sequencer's trial can use far more, so it now counts the letters.

## Against the new rule

A model that did not write the rule attacked each draft of it.

| draft | objection | result |
| --- | --- | --- |
| Count what neighbours sign | By reading. A fee can take all of a fill's proceeds, so a maker who signs nothing makes and frees a balance each time. And two busy couples share a shard in one process of eight. | dropped |
| Give listed markets a width of 2 | By arithmetic. The steps' times add up, so one market of `combs` beside 1.5 spans of swaps would take 1.6 times as long as `combs`. Also, a cancel-all draws and walks a cold path for one unit. | The span became a sum, and a cancel-all counts 4. |
| Count half of listed gas as serial | Measured. `quartet` took 1.5 times as long as `combs` on the executor. Its makers join a price, so a swap costs 16 units and not 24. | Three quarters now count. |

These figures are under the third draft, in turns of 512, with 3 million accounts on 12 cores. The machine was busy, and `combs` alone varied by half from run to run.

| | load average | `combs` | `quartet` | `couple` | `spikes` |
| --- | --- | --- | --- | --- | --- |
| the executor: median ns of three blocks, in one run | 45 to 62 | 302 | 459 | 272 | 221 |
| the same, swollen | 23 to 44 | 460 | 714, while profiled | | |
| MiB of journal, with no swelling | | 187 | 55 | 19 | 101 |
| `bench replay`, with no swelling: seconds for the slower of blocks 3 and 4, in two runs | 111 to 141 | 2.81; 1.75 | 2.24; 3.14 | | |

In that profile `quartet` spent 6.7 s closing and 3.4 s drawing, nearly all for one shard, and 12.6 s serving on eight cores.

`spikes` was a wrong guess, and is not in the tree. One market of each turn only cancelled orders at lone, deep prices, while three others placed them for thrice the gas. We expected 1.3 times `combs`.

### The last rule

The rule's author then built what that reader had left, since the rule assumes that one account is cheap in genesis markets. These are the executor's median ns for a unit of span, with 3 million accounts and no swelling.
The old rule and the last ran in turn, three times each, on an idle 32-core Zen 3.

| attack | before | after | its slowest block | MiB of journal |
| --- | --- | --- | --- | --- |
| `combs` | 469; 400; 420 | 463; 398; 476 | 495 | 187 |
| `couple` | 949; 770; 851 | 341; 302; 307 | 372 | 17 |
| `quartet` | | 468; 395; 418 | 470 | 41 |
| one account in every genesis market | | 493; 471; 470 | 528 | 149 |
| `hog`: that in three markets, and `combs` in one | | 535; 466; 445 | 613 | 177 |
| `combs` in one market, beside `dust` | | 656; 455; 460 | 847 | 88 |

So the worst is now within a fifth of `combs`, apart from the last row's first run. That attack ends once every account holds every asset, after about 12 blocks. `hog` can go on, so it is [drilled](million.md#a-million-under-the-new-span) too.
The other two new ones are [a patch](slower-blocks/solo-and-dust.patch).

Not timed: one payer or payee of all transfers; fees that free a balance; ended orders of one owner; `lanes` and `loner` under the new rule;
`lanes` by trading keys under grants; and takers that defeat the fetching of makers. A fee account gets no letters, since fees gather in their market.
