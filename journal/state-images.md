# State images

## The problem

A duel's move and a restart crossed every undecided journal, and memory held every batch's survey. With only three hostile batches at the caps
for 400,000 a second, a restart took 28 processor seconds. A week has 20,160 batches.

All figures are single runs with 3 million accounts, on 4 or 5 cores of a busy Zen 5 virtual machine, with files in memory unless it says otherwise.
Runs of one build differed by up to a quarter. Old and new were never timed in turn on a quiet machine, and nothing here was run at the caps for a million.

## What was built

[The manual](../docs/contributors/replay.md#going-back) has the design: images with their hashes, and one way to any stretch for probes, the final state and a restart.

| choice | why |
| --- | --- |
| An image when the journals since the last are 3 times its size | XOR goes both ways, so no stretch is over 1.5 images of journal from one. The draft had 1.5, forward only, for twice the disk. |
| A batch counts for 256 KiB more | The draft's image every 64 batches would write 78 GB in a nearly idle week. This wrote 9 images, 2.3 GB, for 20,000 small batches. |
| Where a part ends depends only on its frames | A batch that is run again has the same files, so it is mended in place. That also replaces the code for late surveys and for lean watchers. |
| A survey keeps one hash of frames for each stretch | The lower levels of a frame's path come from the 64 frames that a probe reads anyway. |
| Old folders are converted, not replayed | That needs no ledger, and a replay could use up a duel's clock. |
| Keepsakes after a lossy restore | Rewinding the store would also need the verifier's own checkpoint at the cut, and journals that are final and deleted. A keepsake costs a window of replay more. |

## Against the old store

`BenchmarkFullWindow`, in processor seconds. The hostile column of the new store is before any tuning.

| | 40,000 a second, 20 batches: old | new | `queues` at 400,000, 3 batches: old | new |
| --- | --- | --- | --- | --- |
| a block | 0.47 | 0.38 | 6.2 | 4.7 |
| a restart, with the final state | 13.7 | 4.3 | 28.5 | 7.1 |
| one move alone | 2.0 | 1.2 | 3.9 | 2.3 |
| third splits: 216, and 152 | **19** | 38 | **40** | 56 |
| their witnesses | **24** | 27 | **40** | 46 |
| live MiB after a restart | 1,443 | 1,567 | 2,978 | 2,465 |
| and after the duels | **1,882** | 2,690 | **3,894** | 4,714 |
| bytes of disk for a transaction | **88** | 117 | **114** | 126 |

So many duels at once in a short window cost more than before: one sweep was the best order for them. The second probe, which crosses and hashes what the first has passed, is the likely cause.
With the page cache dropped, on a virtual disk, the new restart took 1.9 s against 1.6, and moves took no longer. The host may have cached those files.

| batches of 1,024 transactions | 20 | 20,000 |
| --- | --- | --- |
| a restart | 0.77 s | 0.71 s |
| live memory after it | 1,558 MiB | 1,566 MiB |
| one move alone: mean, slowest | 0.09 s, 0.60 s | 0.16 s, 0.56 s |

The mean rises until the window has more than one image, which 20 small batches do not.

## Tuning a duel

`BenchmarkWholeDuels`: the third split, the witness and the first emulation of 152 duels, in 3 batches of `combs` at 400,000. That is as dense as 1,215 in a window.

| step | seconds | processor seconds |
| --- | --- | --- |
| the plain store, which ran each stretch again over a hash table, twice | 82 | 203 |
| run in place; cross with `VPEXPANDB` | 39 | 105 |
| heavy waves keep a journal for each frame; smaller parts; 3 probes | 15.7 | 73 |
| the same, with one probe | **13.8** | **56** |

By the profiles, running in place took the runs from 126 processor seconds to 34, and the kernel took crossing from 15.9 to 5.5.

Of the last row's 56, SHA-256 is 25, crossing 6, reading files 4 and emulation 5. The kernel takes 24 ns a hash, so those hashes alone are a roofline of 45%.
Fewer would need hashes kept below groups of 8 cells, which is half as much memory again. Packing is 4% of a hostile block and the survey 9%, against 58% for signatures, so neither got a kernel.

At 40,000 a second, that turn of 1,215 duels took 43 s, and their last two 3.5 and 2.2 s.

## The prefetcher

Expired operations pay no work, yet used up the scout's budget for their frame. Every other operation has paid its fixed work, so the budget went, but for cancel-alls.
`combs --decoys` fell from 3.0 s a block to 1.6. Fetching a listed market's cell and an insertion's neighbour took `lanes` from 1.9 to 1.5, together with reusing each frame's buffer.
A misnumbered cancel-all can still blind the scout to a frame's other cancel-alls. `queues --decoys` does that, and took 1.5 s.

## Wrong guesses

- **That waves of one frame could go.** Running 64 heavy frames again takes one core 0.14 s at best, and a full state has one probe. They came back, for heavy waves only. The journal of `combs` grew from 44 to 75 bytes a transaction.
- **That more probes are faster.** Three did a third more work than one. There is now one for every 4 cores.
- **That two interleaved streams would speed up SHA-256.** They took 27 ns a hash, against 24. [The patch](state-images/two-streams.patch) also needs the generator to call `sha256(1)` and `sha256(2)`, and a field for the kernel.
- **That a whole final state and a probe would fit.** They take 280 bytes a cell, where genesis reckons with 232. Duels now borrow the final state when memory is short.
  The first threshold, 1.5 copies spare, still let the drill reach its limit of 32 GB: a duel needs 3 GB beside its probe, and after a restart the final state has yet to take its own.

Images that share unchanged pages were not built. An operator can probably dirty every page in a few blocks, so they would help only attacks that do not try.

## What is left

- Damage to `first`, to the last checkpoint or to the verifier's own checkpoint still costs a replay from the final state.
- A full disk still stops the node.
- Liars who come apart, on a full state, pay for up to an image and 1.5 times as much journal at each slow move.
