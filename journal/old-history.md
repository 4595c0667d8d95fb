# A year of history: volumes under directories that are never deleted

## The problem

A stress test scaled a verifier to a year at 40,000 a second: 1.26 million million transactions, 91 TB, and 91 GB of memory for the segments' fences.
A lookup that found nothing read each of 900,000 segments, and a new verifier had to replay from block 1, which is two months on a quarter of 8 cores.

What else a verifier keeps does not grow with age. The chronicle forgets a batch once history has it, and pages of roots go with their period. Withdrawals and references are rings in the state, and there are six keepsakes.

## The roofline

An id is a hash, so nothing but an index can find it. To name one of a year's 5,000 million pages takes 32 bits, and a few more keep false hits rare: about 4.5 bytes. One sorted table would answer in two reads, one of it and one of the page.
But it would have to be rewritten for ever.

## Options for the index

Only the last was built. The others are arithmetic.

| way | bytes for an id | tables that a miss reads, after a year | why not |
| --- | --- | --- | --- |
| an index in each volume, and no more | 3 | 98,000 | that is the problem |
| Bloom filters in memory | 1.2, of memory | few | 1.5 TB of memory |
| a log-structured merge in the archive, 16 to a level | 5 | 37 | it deletes what it has merged. A node that shares the archive, an old copy of a disk and a backup would then all name files that are gone |
| directories of 32, on three levels | 10 | 48 | more bytes, and files of 17 TB's worth to rebuild |
| **directories of 64, on two levels** | **8.2** | **87, and 150 at most** | |

Never deleting costs 3.3 bytes for each id, since a volume must keep the 12 bits of hash that its top directory will need. In return any catalog of any age stays good, a bucket can be locked against deletion, and sharing needs no agreement between nodes.
The leaves' code measured 2.3 and 1.6 bytes for an entry of the two levels, on random entries of a year's density. That is within 2.5 bits of what they tell.

A cold miss is about 430 reads of 3 to 9 KB, 32 at a time. At 0.1 ms each the disk needs 1.4 ms, so the cost is the processor's, at about 25 µs for each. On S3 it is at least 87 requests, which is why sequence numbers and deposits ask the state first.

## What each change gained

Bytes for a transaction of the exchange mix, 3 million accounts.

| change | before | after |
| --- | --- | --- |
| Zstandard on each page | 48.3 | 42.9 |
| first split a page into its shape and its new numbers | 42.9 | 30.3 |
| keep those numbers out of the compressor | 30.3 | 27.4 |
| Golomb codes for the index, with 16 sequence numbers to a term, and directories added | 35 | 20 |

- I expected Zstandard alone to give a third. A page's repeats are of two or three bytes, which it cannot use.
- Higher levels took 0.4 and 0.7 bytes more off the shape, for 2 and 5 times the work. Deflate was between them.
- Shrinking costs 0.5 µs to write, with a check that it restores, and 36 µs more to read a page.
- Orders have a term each, and not one for 16: a trader chooses its ids, so an old one could lie beside neighbours that are used for ever.
- A statement searched each asset twice, for its opening and its closing balance, after its own lines had pushed the catalog's leaves out of the cache. One search and a 2Q cache took a year's worst page from 171 ms to 81. They were not timed apart.
- A search decoded and cached every record of each chunk that it met. Decoding only those that it wants took a year's page, with its files in memory, from 29 MB of allocation to 18, and 12% off its processor time, in three alternating runs.
  `bench age` then gave a cold p99 of 219 ms, where it had given 305. But the old code gave 228 in 30 rounds that day, so most of that is the machine. What is left is three reads for each volume, with no large part in the profile.
- Taking closing balances from a page's own lines gained nothing that three runs could show, and was dropped. Reading a small volume whole would help the benchmark, and no real volume, so it was not tried.
- A cold page makes up to 2,800 reads, and each grew a new goroutine's stack, formatted its key twice and made four needless system calls in `os.Open`.
  Without those, a full page from 14 days' files in memory took 73, 67 and 68 ms of processor time against 83, 79 and 79, alternately. The three were not timed apart.
  On a year's cold files the gain was 7%, since the kernel's part is larger.
- [Searching for the closing balances side by side](old-history/side-by-side.patch) should have saved 17 chains of cold reads. Over 12 cold pages of a year, twice, the medians were 79 and 63 ms against 81 and 68. That is noise, so it was dropped.
- `bench age` for a year then gave a cold p99 of 279 ms, on 8 cores of a machine with a load of over 130. A second run was given up, and none had a quiet machine.
  In a fresh store with no node round it, a page of 2,800 cold reads took 99 ms at the median of 14 and 116 at worst, on those cores. So the target may hold on 8 free cores, but that is not shown.

## Joining

| way | a year takes | |
| --- | --- | --- |
| replay | two months | kept, as the check |
| copy the records from a peer | over 5 days | kept, for small gaps |
| **take the peer's catalog** | seconds | files follow in the background |
| forward old reads to the peer | nothing | adds no copy, and clients already do it |

`snapshot` promises that its sources need no trust, so lenders are a setting of their own. History has no root on the ledger to check it against. Putting one there would bring the whole of its encoding into the guest.

Writing the replayed history over the borrowed would have needed no comparison. But it doubles an archive that never deletes, and nobody would learn that a lender had lied.

Verifiers' volumes differ, in their timings and their stories, so each writes its own. Names hold the content's hash, so heights that a restore uses again collide with nothing.
An emptied node takes over its old catalog only as far as it has itself come. My first design took all at once. A restore could then have cut into those blocks unnoticed, and the node would have dropped its true segments for the lost ones.

Stories that a node could not tell were first added to a gap's last block, or a gap was made for them. Under a 7-day window they are decided for 8 days after the start, and history would have been short for as long. They are now stored with whatever block comes next.

## Left open

- A challenger under a 7-day window still replays the window, since it must defend it.
- Damage that nobody reads is found only by `check-archive`.
- A lost volume with no lender takes a replay from block 1.
