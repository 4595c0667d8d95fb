# Laying the exchange out in cells

The rules run on one thread, so they set the ceiling of replay. The aim was under 0.5 µs an operation at 3 million
accounts, with 30 million fitting in memory, up to 64 assets, and no operation whose cost a user can inflate. The
prototype did transfers alone in 0.37 µs.

Timings are from `go test ./internal/lab/workload -run xx -bench Execute -benchtime 2000000x`: 3 million accounts, Zipf
traffic, from a frame's bytes, with no signatures or hashing. The machine was a 32-core EPYC virtual machine shared
with other jobs, and the same binary varied by up to two times with their load. Compare figures only within a table.

## Choices made on paper

The rejected options here were reasoned about, not built.

**Balances.** A fixed row of 64 assets is 1 KiB an account, or 31 GB at 30 million. Fixing which assets are inline
punishes whoever trades the twelfth. So an account's cell has asset 0 and the first two others that it ever holds,
and the rest go behind a directory. Most accounts are then two cells with their key: 30 million took 3,672 MiB
before hashes, and 12 s to open. Slots are never given back, which keeps the look-up to two comparisons.

**Order names.** Clients choose them, so a hash table's collisions could be arranged. A balanced tree needs
rotations, each dirtying cells that must be hashed. A crit-bit tree needs an inner cell for every order. We took a
four-way digital search tree whose nodes are the orders themselves. The market's digits come first, so cancel-all
in one market needs no second index. Names have 32 bits because that bounds the depth at 21; with 64 it is 37.

**Prices.** A sorted list of levels makes insertion a scan. A 16-way trie over 32-bit prices is always 8 deep and
has no balancing. A lone price can cost up to 8 tables, which is the worst case for memory.

**Overflow.** Checking each credit would leave a fill with no good answer halfway through. Instead a deposit checks
the asset's total, and everything else is a part of that total.

**Self-trade** cancels the resting order, so a maker who moves a quote across its own stale one gets what it meant.

## What the profile said

The first run missed badly, and half its time was in the one line that finds a cell in its page. Go checks a pointer
to an array for nil by reading its first byte. That was a second cache and TLB miss for each access, and as pages
are aligned, all those lines compete for one cache set. Adding the offset to the pointer removed it.

| ns a transaction, 1 million each | transfers | exchange |
| --- | --- | --- |
| `&page[i]` | 410 | 1,975 |
| pointer arithmetic | 202 | 586 |

The rest is misses that wait for one another: key, then account, then order after order. Go has no prefetch
instruction, but a tight loop of independent loads does as well. Before a frame runs, all its operations walk their
paths in step, one cell each at a time.

| ns a transaction, two runs each, side by side | transfers | exchange |
| --- | --- | --- |
| no prefetch | 927, 601 | 1,248, 910 |
| keys and accounts | 284, 223 | 664, 598 |
| and order trees | 278, 234 | 595, 486 |

Recording events added 1% to transfers and 5% to the exchange mix, in the first, slow run. With every core busy the
exchange mix took 730 to 1,130 ns. So transfers meet the aim, and the exchange mix only reaches it on a quiet machine.

On warm data, a cancel or an order in a book of 60,000 levels takes 490 ns, and an order with its fill in a long
sweep 690 ns (`-bench 'DeepBook|LongSweep'` in `internal/core/exchange`).

## Posted bytes

A tag byte carries the kind, the flags and a "more" bit in place of a count. With varints, a transfer in that
benchmark is posted in 44.6 bytes and an exchange operation in 42.1, R and the frame's overhead included. Sequence
numbers there are young. A test keeps a transfer within 50 bytes at 30 million accounts and sequence 2 million.

## Still open

A resting order pays no fee, only its hold. A bid for one lot at one tick holds a cent and takes a 64-byte cell, so
the cap of 65,535 orders an account and the fee for an account are all that slow the growth of the book.
