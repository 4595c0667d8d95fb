# Edition 4's prices

## The problem

A block's cap counts gas, and the slowest gas takes three times as long as ordinary gas. The safe limit must bear the slowest, so two thirds
of a verifier's thread stood idle under honest load. And a legal frame could [run out of the machine's steps](bugs/GM900-a-legal-frame-runs-out-of-steps.md).

**Now the slowest known block takes 1.5 to 1.7 times as long as an ordinary one at the same cap, where it took 3. No frame can take over 12.5 million
steps of 16.8.** [The manual](../docs/contributors/prices.md) has the rules. [A later search](against-edition-4s-prices.md) found slower blocks, and raised a fill to 4 and a removal to 3.

## One meter

The first design had a second meter, *cost*, in nanoseconds: a field in the header, a cap in the genesis, and a count in each chunk's
receipts and in the backlog's weight. Three things seemed to need it.

| need | what meets it with one meter |
| --- | --- |
| Users' transactions must keep working, and their limit is in gas. | That limit stays in gas. Only what a frame declares changes. |
| The header's gas bounds the guest's steps. | The rules add the rebates back, and hold the sum to 4,608. |
| A frame from before the upgrade must pay the dearest price for its gas. | The unit *is* that price. Such a frame declares its gas, and so has more than it needs. |

So edition 4 only takes something off. The header, the ledger, the brake, the inbox and the caps did not change, and a forced transaction's
4,096 is its own worst. The leader gained eight lines. It still admits and packs by gas, which errs on the safe side, and subtracts as it writes.

On a devnet of two cores with a cap of 60,000, and 9,000 a second offered, edition 3 served 5,490 and refused the rest. Edition 4 served
8,945 and refused none. That was with a first table, under which an ordinary transaction declared 2.6.

## What is counted

A payment, a cancel, a replacement and a key have a price that follows from their bytes, and they always run. So does the start of an order.
Its resting, its fills and each order of a sweep are counted.

| option | why not |
| --- | --- |
| Count each link that an order follows | The scout walks a path before the rules decide whether the order runs. `misses`, whose operations all fail, takes 630 to 720 ns each, and `tines`, whose operations succeed, 750 to 850. So the fixed price must cover the deepest walk anyway. A scout with a budget of links could be drained by decoys, and the real orders would then walk cold. |
| Flat prices, by the worst of each kind | An order and its cancel take 2,040 to 2,170 ns under a grant on a deep path, and 1,500 to 1,700 on a short one. Everybody would pay the first. |
| **Flat prices, and two steps when an order rests** | This is built. The depth is known from the search that it makes anyway, and it pays for the cancel's walk too. |
| A price for each signature | It was the first table: half a unit, and 1.5 for an order. Long transactions then took 423 ns a unit where `depths` took 312, so an upgrade would have made a chain's slowest block a third slower. The cap on signatures bounds that time already. |
| Prices for listed markets | Not tried. An order that fails in one makes the scout fetch most of what `harrows` uses, so little could come off. A chain that trades there gains nothing from these prices. |

The depth counts the way to the leaf that a new name is compared with. Counting only its own path would miss the trick of GM900. A comb can
still be built from shallow insertions, and taken down from its deep end, but its cancels then average four forks, as those of `tines` do.

## The fit

`BenchmarkPrices` ran twice, with 3 million accounts and two cores of a busy Xeon, whose host withheld 0.02% of the time. Each figure is the
fastest of four or five blocks, but those of `queues` and `singles` are of a whole round. The runs differ by up to 15% for one attack,
and a row is a difference of attacks, so the small rows are mostly noise.

| row | its attacks | ns, by run | price, in units |
| --- | --- | --- | --- |
| the unit | `depths` | 280; 242 | |
| a signature | `harrows` | 457; 482 | none |
| a payment | `transfers` | 196; 194 | 1 |
| an order or a cancel | `stubs`, `gaps` | 473; 484 | 2 |
| a deep name | `combs` | 188; 217 | 1 |
| a grant | `rakes` | 124; 0 | 1 |
| a fill | `picks` | 763; 591 | 3 |
| a removal | `queues` | 503; 679 | 2 |
| a far price | `singles` | 206; 0 | 2 |
| a replacement | `replaces`, which has no grant | 1,120; 993 | 6.5 |

| ns for a declared unit, at those prices | second run |
| --- | --- |
| `tines`, `prongs` | 426; 401 |
| `harrows`, `rakes` | 363; 340 |
| `misses`, `picks`, `queues`, `singles` | 298 to 315 |
| **the exchange mix; its hot skew** | **256; 243** |
| `depths`, `stubs`, `combs`, `tips` | 237 to 242 |
| `transfers`, `gaps`, `replaces`, `signatures` | 151 to 194 |

In the first run `harrows` was the slowest, at 394, and `tines` took 374.

| for one transaction of the exchange mix | edition 3 | edition 4 |
| --- | --- | --- |
| it declares | 5.2 | 2.44 |
| it takes, in ns | about 640 | 665; 624 |
| the slowest attack takes for as many units | 2,050; 1,890 | 960; 1,040 |
| so the thread's safe limit, at 1.5 s a block | 370,000 to 400,000 | **720,000 to 780,000** |

Edition 3's column is worked out from `harrows`, which costs the same in both, and supposes a signature for each transaction.

**That misses the million.** It needs 750 ns. The mix itself takes over 620, so even perfect prices would give 1.2 million on this machine.
What is left is that `tines` has a cold account for each operation, where the mix's busy accounts are in the cache. No rule can see which it is.

- **A signature's time is that of a cold key and account.** So wherever the caps have a signature for every 4 units, `harrows` is slower than
  `depths`, in edition 3 too. At `400k` it took 420 ns a unit beside `depths`' 483, in one run on a busier machine. At those caps the second
  run's times give 1.32 s for edition 3's slowest block, and 1.36 for edition 4's.
- Frames that are skipped are still decoded. 120 MiB of them took 0.5 s on two cores, which comes on top of an attack that leaves those bytes.
- A fill was 4 and a removal 3, for their steps and not their time. Ending the guest's step before it walks to an emptied price took 1,400
  stretched steps off each, and let both fall by one.
- A paying key's payment takes 1.22 times another's, which its price covers.
- Not timed: a swollen state, more than 12 founding markets, accounts that share a root, and near prices that a moving best keeps cold.
  Each adds one or two misses to an operation of about twenty.

## The bound on steps

Two searches had missed the worst frame, each time because a walk could be deeper or dearer than the states that were tried. So the tests now
take depth out of the search. A tracer follows each frame of the draft through the emulator. It checks each call of the ten walks
against a line, so many steps and so many more for each link, and then counts the call as if it had had its most links.

| term | ceiling | most of it in a frame | million steps |
| --- | --- | --- | --- |
| a signature | 1,600 | 256 | 0.41 |
| a byte | 62 | 16,384 | 1.02 |
| a unit, with its operation's parsing | 2,400 | 4,608 | 11.06 |

| the dearest, stretched | steps a unit |
| --- | --- |
| a sweep with one order in each listed market | 2,262 |
| plain fills between grants | 2,175 |
| a plain `cancel_all` under a grant | 2,021 |
| GM900's first orders | 1,978 |

The longest real frame is still one of those first orders, at 7.99 million. A frame that is skipped has only been parsed, which takes under 10.

What the argument leaves to testing is the longest way through code with no unpaid loop. Orders with every term at once came to no more than
the old tests had. The way would have to be 39% dearer than the ceiling before a frame overran.
[A second reading](second-reading-one-thread.md#the-bound-on-steps) found one of 3,372 a unit, in a sweep that ran out of work, and removed it.

| option | why not |
| --- | --- |
| A static bound on the image | Not built. Without constants at each call, every load would count a scan of 16 edits, and every order a trade. By hand that came to about seven times the real worst. |
| Keep 6,144 | The ceilings add up to 16.2 million. A limit of 4,608 is about the least that holds one whole transaction. |
| Let an expired transaction stay free | Its bytes are the 5.4 million of overhead. Sequencers have declared its gas since edition 2. |

**The cost:** a frame that a sequencer of 0.4.0 packed with over 4,608 gas is skipped if it waits through the upgrade. So sequencers must have the
new release first, as they must to read the new chunks.

| the dearest frame of, with 3 million accounts | cells | witness, MB | million steps | edition 3 had |
| --- | --- | --- | --- | --- |
| `depths` | 36,953 | 5.3 | 7.4 | 59,775; 7.9; 12.1 |
| `snipes` | 24,922 | 3.5 | 6.3 | 41,513; 5.8; 10.4 |
| `harrows` | 10,703 | 3.3 | 2.3 | |

The ceiling on cells is 30 loads and stores a unit. That is loose, since most are of the same few cells.

## Wrong guesses

- That `combs`, with an account for each 108 operations, was the worst in a founding market. With an account for each it takes half as long again.
- That deep paths were what made an attack slow. `prongs` has seven forks and `tines` four, and they differ by a fifth.

## The holes of the first design

| hole | its test, in `machine` unless said |
| --- | --- |
| A running balance lets a stranger void payments. | `TestAMissVoidsNoPaymentAndNoCancel` |
| It lets an operator skip a cancel and use its nonce. | `TestGuestNativeAndModelAgreeWhenAnyCostOrExtraIsDeclaredTooLow` |
| An absent cell costs a page fault. | `hostile.TestNamingWhatDoesNotExistFaultsNoPageIn` |
| One transaction costs more than a forced one is charged. | `TestNoTransactionCostsMoreThanAForcedOneIsCharged` |
| Counting leaves no steps for turns. | `TestEdition4SkipsATurnAndIgnoresTheWidth` |
| Old frames wait through the upgrade. | `TestAFrameThatWaitsThroughTheUpgradeGetsTheOutcomesThatWereForeseen` |

All but the one on turns guard against designs that were never built here, so they have not been seen to fail.

## Before the edition is frozen

- Drill it. At the same caps a hostile block dirties more cells, so hashing may limit a verifier before the thread does.
- Name caps for it. The devnet's `1m` has 16 million gas for edition 3, and edition 4 needs about 5.5 for that rate.
- Refit on the processor that the sizing guide names, while it is idle.
