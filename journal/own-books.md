# Each market has its own book

In edition 0 all markets take cells from two shared pools, and an account has one tree of orders for all of them. So no two markets can run at once.
A hostile user can make that tree 21 deep, and every new price can write 8 tables. The slowest work set the caps for everybody.

Edition 1 changes the cells, and keeps the outcomes and the prices of work. It began from a prototype that had no rights, room, metering or guest.

## What was built

- **One trie for prices and for ids,** with 16 ways, that skips shared digits. A change writes at most two forks.
- **A market reads no account.** It asks once whether an order is admitted, and leaves a list of changes to resting orders. Balances and events follow from that list.
- **Cells are edited in place.** The guest keeps copies, and stores them at the end of each step.

## Where it left the prototype, and why

| the prototype | the trouble | now |
| --- | --- | --- |
| a root for every account in every market | 4 bytes × accounts × markets, outside any room: 30 GB for 30 million accounts and 255 markets | 2^18 roots to a market, 1 MiB. The key is the account and the id, so accounts that share a root cost up to 3 more forks |
| filled orders leave their owner's trie at the frame's end | the cells would depend on where frames are cut, which the sequencer decides after it has run the transactions | they leave at once |
| four pools to a market, each a linked list | a freed queue could not become an order, and a list can only be fetched one cell ahead | one pool, whose free cells are listed 15 to a cell. Freeing writes nothing cold |
| no `cancel_all` for all markets | a search of 255 markets is far more than one unit of work | an account has a bit for each market in which it has orders. A removal knows that it was the last from the fork above it |

Room is now counted in orders, and divided equally among markets. We thought of keeping it common, and bounding the sum of the pools' high-water marks.
Then one junk market could take the room for good. The cost of shares is that one market of 12 is crowded at 174,762 orders, and not at 2 million.
An order can bring three more cells, so the bound on the books' memory doubles, to 1 GiB.

A snapshot from a stranger was bounded by one proved cell of counters. The markets' sizes do not fit there, and a common counter would tie the markets together again.
The proof's nine lowest siblings already fix the first 512 cells, so the reader checks those first, and the format did not change.

## Speed

One thread, with events and waves, decoding included, and 3 million accounts. The machine was an 8-core Zen 5 virtual machine whose host was busy:
the same run varied by up to half. Each cell gives two runs, made in turn.

| ns a unit of work | the release | edition 0, in place | **edition 1** | the prototype |
| --- | --- | --- | --- | --- |
| transfers between cold wallets | 581; 497 | 299; 315 | **163; 210** | 168; 169 |
| cancel and place, at the bottom of both tries | 559; 629 | 368; 581 | **288; 408** | 315; 347 |
| `cancel_all` of nine, and place them | 472; 589 | 385; 376 | **219; 210** | 229; 277 |
| place, and fill one | 369; 399 | 359; 422 | **231; 216** | 201; 235 |
| place, and sweep 500 | 368; 433 | 354; 419 | **175; 233** | 171; 267 |

The middle columns are `go test ./internal/core/exchange -run none -bench ColdBook -benchtime 1x`. The outer ones are the prototype's own harness, on nearly the same traffic.

The exchange mix (`-bench HonestMix -benchtime 2x`) took 578 to 917 ns an operation in 8 runs, with a median of 726. Edition 0, in place, took 619 to 986 in 7, with 830.
The prototype took 605 and 614, and the release 781 and 835, on a mix of their own. So on one thread honest traffic gains little, and its gain is that markets can leave that thread.
Its profile is flat: a fifth fetching ahead, a sixth keeping old cells for the wave, a tenth each for ending waves, decoding and walking tries.

**We aimed at 300 ns an operation and 150 a hostile unit, and reached neither.** Those were the prototype's figures on a quieter machine, without decoding
and keys. Beside the product it is no faster. The worst case is an order that rests at a new price, below eight forks of ids. It touches about 24 cold cells
for 4 units. A profile of it, at 1,330 ns, gave 290 to prefetch instructions, 300 to walking ahead, 390 to the rules and 200 to ending waves.

| tried | result |
| --- | --- |
| unlink a sweep's makers 64 at a time, after the fills, with their misses overlapped (commit a4f237b) | 325 and 412 ns a unit for single fills, which it cannot help |
| **fetch a side's next 32 makers once in 32 fills** | 216 and 231. The rules got simpler too. It is 4% of the honest mix |
| fetch for a whole frame of 256 operations, or for 64, **32** or 16 | 418 and 380; 363; **341 and 328**; 332 for cancels. We guess that the first pages leave the TLB |
| skew the markets' first cells, so that they share no set of the cache | kept, on reasoning alone: noise hid any gain |
| fetch the next cells of a wave's end while comparing the last | 276 and 311, against 278 and 281; dropped |

Not tried: more work for an order that makes a new price. Honest orders mostly join a queue, so it is the next step if the floor must rise.

## The step limit

The old tests aimed at the old tree, and passed at 937 instructions a unit. Aimed at the new tries, with three accounts that share a root, they reached 1,169, over
the ceiling of 1,000. Most of the excess was addressing: the counts of the guest's copies lay behind 7 KB of cells, out of one instruction's reach. With those first, the worst is 985.
That is close, but the step limit is not: the heaviest frame takes 7.6 of 16.7 million.

## Moving a running chain

| option | why not |
| --- | --- |
| each block moves a part, while trading goes on | two live layouts, and outcomes that the sequencer could not foresee |
| an order sent to a market pays to move part of it | users are refused until somebody has paid, and cancels must look in both books |
| a new kind of frame | every reader of frames would have to learn it |
| **repeat the upgrade's frame, enough for full books** | 1,748 more transactions in the history at the default room, nearly all idle |

The ledger knows the room and not the books, hence the worst case. The first of four passes only reads the old books, so views are whole after any frame.
Time priority needs no sort: a scan finds the heads of queues, and each is copied in order.

The heaviest frame of a move takes 9.8 million instructions. Moving 3.6 million cold orders took 15 s, once, on a busy machine (`BenchmarkMove`). Nothing is fetched ahead,
and the frames are charged as deposits, so a verifier may fall 8 blocks behind. Every earlier batch is final by then.
`TestBooksMoveToEdition1WithTheirTimePriority` does it on real processes, with a restart and a liar who loses on a step of the move.
Its first version passed over the move: the liar, finding the chain idle, made a batch of its own to lie about. The test now checks which step was proved.
