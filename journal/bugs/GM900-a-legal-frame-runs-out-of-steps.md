# GM900: a legal frame runs out of steps
Status: fixed in edition 4

**How it showed.** A search for the dearest frame, after [one order passed the ceiling](../against-the-new-scout.md). Native replay applies the frame.
The guest reaches its 2^24th step first, so the machine voids it. The ledger goes by the machine, so the root that honest verifiers
compute is the one that loses a dispute. The two roots were compared in the emulator. No whole dispute was played.

**Cause.** The tests had missed the worst case of both terms.

- **The unit.** An order whose path ends at an empty link is compared with the least key under that fork. `fork.first` scans for it, which
  costs far more than a step of `find`. An account's first order in a market can descend eight or ten forks so, each with its links last.
- **The overhead.** An expired transaction costs no gas, and is parsed twice. The tests filled it with operations of two bytes, at 127
  instructions a byte. `revoke_other_keys` has one byte, and takes 330. `hold_trading`, which edition 2 also reads, takes 272.

| frame, in millions of steps, of 16.78 | edition 3 | edition 2 |
| --- | --- | --- |
| only expired `revoke_other_keys` | 5.41 | |
| the dearest cancel-alls known, and that filler | 15.05 | |
| the dearest orders known before, and that filler | 15.91 | |
| 2,048 first orders by 9 signers, in 10,595 bytes | 15.64 | 15.35 |
| the same, and expired cancel-alls | 16.38 | 16.01 |
| the same, and expired `hold_trading` | **void** | 16.54 |
| the same, and expired `revoke_other_keys` | **void**; about 17.55 by the slope | malformed |
| 2,048 first orders by 174 signers, with no filler | 16.60 | 16.29 |
| the same, with a million keys and half a million accounts | **void** | 16.57 |
| 128 signers in that state, and expired `hold_trading` | | **void** |

All the orders are sales of five bytes, under grants, in listed markets with both rooms crowded. With neither crowded, a frame like that of
9 signers took 16.10 million with the dearest filler. The draft is void wherever edition 3 is, among the rows of 9 signers.

The state for 9 signers is made by frames alone, in a room of 12,800 orders. It has 4,095 accounts, 4,112 listed markets and 16,384 assets.
The last three rows have the default room, and their counters were written directly: [a patch](GM900-many-signers.patch) has that experiment.

**Who can do it.** Whoever posts a sequenced frame can choose its filler. But the frame of 174 signers has only orders that succeed, so an
honest sequencer could pack it from what clients send. That was not tried. Both states have thousands of listings, and fewer were not tried.

**The bound.** A frame takes about 330 × its spare bytes + 8,192 × the dearest unit, which is 1,910 with the order's own bytes, or more in
deeper tries. The limit on bytes does keep the two maxima apart, since these orders leave 5,789 spare. But 3,450 are enough.
Work that takes no bytes meets all 5.41 million of overhead, and fits only under 1,388 a unit. The dearest known is 1,180, with ids that are not deep.
No upper bound was shown. A forced frame has half the gas and at most 256 operations, so it should fit. Turns and founding markets were not searched again.

**Test.** `machine.TestHeaviestOrdersBesideExpiredOperationsOfOneByteFitTheStepLimit`, which is expected to fail. Its twin,
`TestHeaviestOrdersBesideExpiredOperationsLeaveHalfOfTheStepsFromEdition4`, passes.

**Edition 4 fixes it,** by [a bound that needs no search for the deepest state](../edition-4-prices.md#the-bound-on-steps). A frame does at most
4,608 gas, and an expired transaction pays. The bug stays open for chains of editions 2 and 3, and no chain is offered edition 4 yet.

**For every chain,** the last row below is built: a sequencer packs at most 4,608 gas in a frame. The dearest frame of that size, with the
densest filler, takes 12.20 million steps, and took 14.50 at the first limit of 6,144. Ordinary frames have about 1,400 gas, so they are as before. `TestHeaviestFrameThatASequencerPacksLeavesATenthOfTheSteps`
and the leader's `TestFramesDeclareWhatYoungKeysAndHeavyOperationsCost` check the two halves. A hostile operator can still post a larger one.

Validators could also refuse to store a chunk with such a frame, which changes no stored chain. It would strand the chunks of a sequencer
that has not been upgraded, and it is a rule of the ledger in all but name, so it waits for the next edition's rules.

**Ways to fix it.**

| way | what it takes |
| --- | --- |
| A new edition that charges more for an order in a listed market, and for expired bytes | An upgrade of each chain. It must leave a wide margin, or rest on the next row. |
| A new edition whose guest parses a frame once, and keeps a fork's least link | The same, and no price changes. It moves the worst case, and proves no bound. |
| The ledger refuses a frame that declares over about 6,000 gas, or allows 2^25 steps | A new rule of the ledger, and no new image. The second adds a bit to every position. |
| Verifiers emulate each frame that could overrun, and void it if the machine does | No rule changes, since the machine already defines the root. But such frames then cost an emulation each, which no cap allows for. |
| Sequencers pack at most about 6,000 gas in a frame with listed markets | No rule changes. It stops clients, and not a hostile operator. |

**Wrong guess.** That the worst path is the longest one that `find` walks, and that cancel-alls were the densest filler.
