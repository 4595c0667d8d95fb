# Following the cluster's bottleneck

All runs are `quayside bench cluster --accounts 3000000` with 13 nodes and the load on one otherwise idle 32-core AMD EPYC
machine with one virtual disk, for 20 to 22 s unless noted. Runs that short include the warm-up. Profiles came from a busier
machine, so only their proportions count.

## 1. The leader waited for memory

At commit 3b79d62, 170,000 a second got through with p50 to `accepted` of 156, 389 and 454 ms: a queue, with a third of the
machine idle. The profile showed the ordering goroutine full, at 4.5 µs a transaction. Running the rules took 2.7, nearly all
in loads, because one transaction at a time cannot overlap its cache misses as a whole frame does. And the provisional state
was a copy-on-write clone, so that goroutine also copied each page on first use.

We gather a frame, prefetch it, and then run it; and the clone became a full copy, made on all cores. That gave 193,000 of
200,000 offered (c36e582), still with a queue: p50 721 ms, p99 to `posted` 4.4 s. We had expected more. Prefetching costs a
third of what it saves.

## 2. One goroutine did two jobs

Running the rules was now 53% of that goroutine. The rest was the table of tickets, the aggregate signature and key look-ups,
none of which needs the provisional state. They became two stages. Followers run the same frames, so the second stage is now
no slower than the rest of the group.

## 3. The cap on work

A frame's margin counts against the block's cap. At 16 fills and 1/16 it took an eighth of the cap, so it now shrinks as blocks
fill. With the cap at 2^21, 250,000 operations a second at 16 to a signature got 243,000, and the rest were refused.

## 4. The slowest requests are the shared disk

At 40,000 a second p50 to `accepted` was 6 to 7 ms and p99 was 51, 54, 57 and 58 ms, with one run at 970 that we did not
explain. The log's own timer (`sync_seconds`) showed most syncs under 1 ms, and 80 to 180 in each run between 8 and 64 ms. Seven
ledger nodes write each block to the same disk at the same instant, and a flush waits for all of it. At 500,000 transfers a
second a few syncs took up to 256 ms, which fits the three sequencers writing checkpoints together. Those are now staggered.

Two cures failed in a small test beside seven such writers. Overwriting a preallocated file with `fdatasync` had the same
tail as appending (p99 34.6 against 34.8 ms). Having the big writers sync every 256 KiB was no better (20 against 10 ms, within
the noise) and doubled their time.

What we could remove is paying twice. hashicorp/raft sends nothing until the leader's own sync returns. Our store now returns
at once on the leader, and the transport holds back each follower's acknowledgement until that sync is done.

## 5. Single requests

Over HTTP/2, 4,000 connections with one call at a time reached 36,000 a second. The load generator took 6.5 cores and each
sequencer 3 to 4, mostly in HTTP/2's goroutines and system calls. `--single` now speaks HTTP/1.1, as simple clients do.
