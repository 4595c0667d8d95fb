# Waves

Figures are from an 8-core Zen 5 virtual machine unless they say otherwise. With all eight busy, each runs at about half its speed alone, so they are
probably four cores' threads. "Shared" is a 32-core machine of that kind that others were loading. Traffic is the exchange mix among 3 million accounts, on edition 1's books.

## The problem

The thread that ran the rules also wrote a journal entry for every store, and took a lock to keep each cell's old value for readers. That was about 320 ns of 740.
A root for every frame cost 2.5 µs an operation, and a window took 205 bytes of disk for each transaction. A challenger's memory doubled at its first dispute.

## What the executing thread does now

It finds a cell through one table, and the first time in a wave copies it to a list. At the wave's end it XORs each copy with the cell. The rest is on other cores.

| how to know that a cell is already kept | verdict |
| --- | --- |
| A bit for each cell, as in the prototype. | A second cache miss, and two lanes race on one word unless they own aligned runs. Not built. |
| **A table of 16,384 recent indexes in each writer.** | Chosen. It may forget, and the cell is then kept twice; the sort that packs the wave drops the second. Lanes share nothing. |

| how readers see the last whole block | verdict |
| --- | --- |
| A branch of the head, as [before](one-state.md). | That is the lock on the executing thread. |
| Read the head without a lock, and correct by the waves in flight. | Up to 256 searches for a cell, and a data race by design. Not built. |
| **A second whole state that takes each block's journals.** | Chosen. It costs 64 bytes a cell, which undoes half of that entry's saving. It also takes the hashes and the branches off the head. |

Waves end early in heavy stretches. A third split runs its 64 frames again, and an operator could fill those with 524,000 units of work: 511 duels would have taken over a minute
on one thread, twice. With a budget for each stretch, what does not fit is journalled frame by frame. That also made the released files readable as they are: they are waves of one frame.
The first budget, 65,536, was below what the load generator declares for 64 frames, and a fifth of honest frames went alone.

## The survey, in the order found

`BenchmarkFullWindow -block-txs 2000000`, in µs of processor time for an operation, signatures included.

| version | the survey | all | note |
| --- | --- | --- | --- |
| a root for each wave, each changed group of 8 cells hashed whole (16b8da3) | 3.9 | 8.2 | we expected 1.2, from a quiet core |
| only a group's first version hashed whole; journals decoded a tile at a time; the larger budget | 2.1 | 7.0 | 1.0 on a quiet core |
| fewer branches in the decoder, and Huffman for Zstandard | 1.9 | 6.6 | of which 1.2 is SHA-256 and 2.0 signatures |

The decoder's share fell by only a seventh, and its prefetches gave back most of that on the shared machine.

On separate machines a verifier then lagged with two of its cores idle. The survey ran eight goroutines beside seven signature checks, and Go's scheduler made the executing thread take turns
with them. All hashing, patching and compressing now draw on the same count of cores as the checks. We did not time that change alone.

A whole verifier there took 8.8 µs an operation, so **eight such cores do not survey a million a second.** We considered a root only for every 4,096 frames. A second split would then
cost about a second of processor time, and 511 of them with their pass over 40 blocks, of 72 that a clock has to spare. Not built. Instead machines with one key can take turns at the batches.
That is an option and not automatic: a short machine would otherwise depend on a peer in silence, where it now brakes.

## Disk

Bytes for a transaction, from [one generator](waves/compression_test.go.txt), on the shared machine. A frame is 42.5 more, of which 32 is the signature's R.

| the journal | bytes | ns to encode |
| --- | --- | --- |
| sorted, with gaps for indexes and a mask of bytes | 31.3 | |
| and S2 | 29.6 | 34 |
| and Zstandard, fastest (16b8da3) | 24.2 | 274 |
| and Zstandard, default | 24.6 | 770 |
| **and Huffman alone** | 24.7 | 106 |
| and Huffman, in three streams for each region | 22.0 | 143, and the splitting |
| Huffman, with one journal for 4 or 8 stretches | 18.8; 15.4 | |

Eight generators spread their senders more, and whole parts then take 75 bytes. We aimed for 60 and missed it. Only two things reach it:

- **One journal for 8 stretches.** A duel would run eight times as much again, which hostile work makes 44 s a pass (est.).
- **Fetching R from validators when a move needs it.** 511 moves would download 2 GB as chunks, and an attack on the validators' links would run the clock out.

So a challenger keeps frames. A watcher drops them past 10 GiB, and a machine that shares batches drops those of the others.

## Duels

The probe was a copy with every hash, 128 bytes a cell. It is now an ordinary store up to 1 GiB of cells, and a branch above that.

| window | duels | probe | third splits | witnesses | live memory, before and after |
| --- | --- | --- | --- | --- | --- |
| 60 million operations, in blocks of 2 million | 52 | branch (16b8da3) | 5.6 s | 7.2 s | 2.2 and 2.4 GB |
| 30 million | 26 | branch, decoded by tiles | 3.6 s | 3.7 s | 2.1 and 2.4 GB |
| 120 million | 104 | whole, 64 MiB at a time | 10.3 s | 11.2 s | 1.8 and 2.5 GB |
| 6 million among 30 million accounts; shared | 130 | branch | 8.3 s | 6.7 s | 9.9 and 10.7 GB |

We expected a whole probe to be three times as fast, and it gained a quarter: decoding and hashing are most of a pass. The files were in the page cache, and replay was idle.
**A full window at a million a second scales to 27 blocks a pass, and a duel needs two.** Hostile windows were not timed. Machines that share the moves divide that.

The price of the smaller probe is paid at low rates, where it rehashes 15 nodes for a cell in place of 4, and runs half a wave again for each witness.
`BenchmarkDuels`, 1,215 witnesses over a window at 40,000 a second, took **24 s where the old probe took 11**, though that was with the old books and on another day.
Running the wave through a hash table of edits was 19 ms of one thread each time, so a whole probe now runs it in place. Witnesses have also doubled, to 3 MB, and only 350 fit the
cache. Each one dropped costs a pass, so the cache now grows with the window. Keeping them on disk would be better, and was not built.

## Transfers

`bench replay --mix transfers` gave 1,606, 1,615 and 1,466 thousand a second, in turn with the release's 1,266, 1,089 and 1,393. That default run lasts under a second. One four times as long gave 2,176.
We have no new ratio to go-ethereum, since generating its chain used up the machine's 32 GB.

## 30 million accounts

`bench replay --txs 4800000`, in thousands a second, one run each.

| version | transfers, 3 million | 30 million | exchange, 3 million | 30 million |
| --- | --- | --- | --- | --- |
| abf0d3a | 1,775 | 1,110 | 1,057 | 687 |
| 48c14ce: background work gives way; the cursor is made beside replay | 2,176 | 1,069 | | |

That is 49 to 65%, against a target of 75% and the 58 to 83% of the design before. The small state gained, and the large one did not. Of 2.4 µs more for a transfer,
signatures take 0.6, the root 0.5, the final state's differences 0.3, and execution and the mirror 0.25 each. Nearly every cell is cold, and a run of four seconds also pays for the first use of its memory.

## A fault that the change showed

With the cursor no longer busy, old batches were deleted sooner, and a salvage test began to fail. Only the latest checkpoint said that they had been final, so damage to that one
file left nothing to start from. A marker is now written before they go.
