# Raising the floor to 425,000 a second

[The floor](../docs/watchers/brake.md) is the rate that survives everything, and it was 300,000. The aim was 400,000 of ordinary trade, with no hostile block over 1.4 s on 8 cores.
All figures are from 8-core Zen 5 virtual machines with 3 million accounts, at 850,000 signatures and 4.5 or 4.6 million units of work. Each is one run.

## Where the time went

| attack, at 4396da8 | seconds a block | why |
| --- | --- | --- |
| filling the books at new prices | 2.9 to 3.1 | four new cells for 4 units |
| new accounts | 1.9 to 2.3 | 7 µs each, of which 4 decode the key |
| transfers | 1.3 to 2.1 | 2.25 million cold accounts |
| cancelling those orders | 1.0 to 1.2 | |
| signatures alone | 0.46 | |

An ordinary operation takes about 5.3 units, so any step that costs less lets an operator post more of them than honest users do.

## Design 1: prices

| option | verdict |
| --- | --- |
| Move work from cancels to orders | The sum is what honest trade pays. By the times above, the best split still leaves 2.05 s. Not built. |
| Charge for a new price only | An operator opens cold prices once, and then rests there. It dirties five cells in place of six. Not built. |
| Charge by the depth of the tries | Users could not foresee it, since accounts share roots. |
| Charge in a market with many orders or prices | Anyone could triple every maker's work with junk orders. |
| **8 more for a price that is new, or over 1,024 ticks behind the best** | It follows from the public book. It is paid as a fill is, so lanes and the sequencer's margin needed no change. |

Transfers went from 2 to 4, and whatever decodes a key from 16 to 32. Ordinary trade now takes 5.36, and 5.47 with the hot skew. The old attack on the books fell to about 1.5 s, transfers to 1.5 and keys, with design 2, to 1.1.
But the new attack `queues`, which rests at the cheap prices with ids that fork at every digit, took **3.0 s,** so prices alone missed. No price can stop it: it does what honest makers do, on colder cells.

The cost to users is that a transaction holds 128 new accounts or withdrawals, and that makers in thin books use up to three times the work. A forced order can also move the best price,
and so make orders that were already accepted dearer than their frame declared. They then answer `out_of_work`, as after any other surprise.

## Design 2: make the same shapes cheaper

| change | effect on `queues`, or as named |
| --- | --- |
| Replay runs a block while the last is published, and keeps keys decoded (not this entry's work) | mean from 1.7 to 0.9 s; the first filling of the books still 1.5 to 1.6 |
| Touch new slabs of cells ahead, on another core | that filling, in turn: 1.03 and 1.58 against 1.56 and 1.51 |
| Fetch ahead for near prices too, in a large book | `takers`, on a busy Zen 3: the second filling from 2.0 to 1.2 s |
| Size the recorder by the declared work | with the last, `takers`' slowest from 2.8 to 1.4 s, on different machines |
| Pass over unpaid operations in a tight loop | they had been 0.3 s a block of the executing thread |

We took the slow first blocks for cache misses, and were wrong. These machines take 2.9 s to touch a gigabyte of huge pages that they have never used, and 0.05 s afterwards. With its heap touched beforehand,
the same run had no block over 1.36 s. The benchmark does not do that, since a verifier under attack grows too.

Sizing the recorder first believed a garbage frame's declared work, and asked for 740 GB. The test against the guest caught it.

**The slowest block is still a miss.** [Means](../docs/watchers/drill.md#attacks) are 0.4 to 1.0 s, and 1.4 to 1.7 with padding or authentic fillers. Single blocks took up to 2.0 s later in a run, and 3.9 s while memory grew.
The limit is one thread that rests 1.15 million orders, which an operator can always force, and the first touch of the memory that they take.

## The drills

| code | flags beside `--attack queues --one-thread` | most behind | clock | at the floor, with no move due |
| --- | --- | --- | --- | --- |
| prices, and slabs ahead | `--padding` | 71 | 58 | it gained 5 blocks in 100 |
| all | `--padding` | 52 | 64 | 60 to 70 in 100 |
| all but the last change | `--batches 18 --delay 280` | **164** | **109** | 30 in 100; after its duels 12, with its disks full |

The first passed, and we did not trust it: a verifier that only holds level has no margin. It used 4 of its 8 cores. A profile showed the executing thread always busy, at twice the benchmark's time, and that led to the last three changes.
So time the whole verifier, and not the engine.

The third had never been run: every liar comes at once, across a whole window. The verifier won, and the drill failed, since replay stood still for 150 blocks while moves had the cores. Its slowest move, of 68 blocks, spanned its restart.
Letting replay run would have cost clock, which is what loses a duel, so that stayed. Censors could add 48 to the 109, and the clock was 140. It is now 159, with which
200 liars in a window's last block are still decided within 500 blocks in the simulator. Its cost is longer disputes: 20,000 liars over 64 batches went from 2,811 blocks to 7,209, and the other large attacks by about a tenth. The drills ran with 140, and a longer clock lets slow liars keep the probe busy for longer.

## What is left

- The spread drill's lag. A second probe, or states kept at intervals, would shorten a pass.
- A hostile window is now 40 GB and not 24, since a shorter brake lets the operator use all the speed that the verifier has.
- No drill had authentic fillers, censors or more than one validator, and the operator filled high blocks only to about 70%.
