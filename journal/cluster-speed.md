# Following the cluster's bottleneck

All runs are `quayside bench cluster --accounts 3000000` with 13 nodes and the load on one otherwise idle 32-core AMD EPYC
machine with one virtual disk, for 20 to 22 s unless noted. Runs that short include the warm-up. Where we checked, the
machine had no AVX-512 IFMA, so signatures took the library path. Profiles came from a busier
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
fill. With the cap at 2^21, 250,000 operations a second at 16 to a signature got 243,000, and the rest were refused. The cap
was then measured again and set to 2.8 million, and all 250,000 were posted (p99 2.2 s). That mix costs 4.9 units an operation,
so 500,000 is out of reach until a hostile operator's blocks replay faster. 500,000 transfers at 16 to a signature were all posted (p99 2.3 s).

## 4. The slowest requests: first the shared disk

At 40,000 a second p50 to `accepted` was 6 to 7 ms and p99 was 51, 54, 57 and 58 ms, with one run at 970 that we did not
explain. The log's own timer (`sync_seconds`) showed most syncs under 1 ms, and 80 to 180 in each run between 4 and 32 ms. Seven
ledger nodes write each block to the same disk at the same instant, and a flush waits for all of it. At 500,000 transfers a
second a few syncs took up to 128 ms, which fits the three sequencers writing checkpoints together. Those are now staggered.

Two cures failed in a small test beside seven such writers. Overwriting a preallocated file with `fdatasync` had the same
tail as appending (p99 34.6 against 34.8 ms). Having the big writers sync every 256 KiB was no better (20 against 10 ms, within
the noise) and doubled their time.

What we could remove is paying twice. hashicorp/raft sends nothing until the leader's own sync returns. Our store now returns
at once on the leader, and the transport holds back each follower's acknowledgement until that sync is done.

## 5. And then the shared cores

Blaming the disk was half wrong. With the whole cluster on tmpfs p99 was still 36 ms, and on disk it was 74 on a run with a
noisy host. About 5% of requests were slow, which is 100 ms of each block: the time in which three verifiers each take all 32
cores. `bench cluster` now runs verifiers under `nice`. That changes the benchmark and not the product, and stands in for giving
them machines of their own. We did not measure the overlapped sync apart from this.

| commit 3631fdf, a second | run | p50, p99, p99.9 to `accepted` | p99 to `posted` |
| --- | --- | --- | --- |
| 40,000 | 22 s | 5.7, 22, 34 ms | 2.28 s |
| 40,000, on tmpfs | 22 s | 4.4, 13, 21 ms | 2.13 s |
| 120,000 | 30 s | 9.2, 53, 178 ms | 2.31 s |
| 200,000 | 22 s | 19, 107, 206 ms | 2.53 s |
| 200,000 | 50 s | 26, 159, 350 ms | 2.97 s |
| 40,000 single requests over 4,000 connections | 22 s | 6.2, 549, 1,005 ms | 2.26 s |

Nothing was refused in these. Before `nice`, a 50 s run at 200,000 on a host that took away 23% of the CPU posted 192,000 and
refused the rest. So there is little slack: at 200,000 the machine is 77 to 85% busy, half of that in verifiers.

The worst 0.1% at 40,000 are the log's syncs of 8 to 32 ms, 10 to 18 a node in a run, which vanish on tmpfs. At 200,000, syncs
reach 64 to 128 ms. We have not explained the waits of 200 to 450 ms from 120,000 up; checkpoints are our guess.

## 6. Single requests

Over HTTP/2, 4,000 connections with one call at a time reached 36,000 a second. We blamed HTTP/2 and changed to HTTP/1.1, and got
23,000. The load generator was the limit: its senders queued for the lock of the tally's channel. With that mended all 40,000 are
served. The sequencers answered all within 128 ms in the first 19 s, so the rest of the tail above is before a request reaches them, probably
the opening of 4,000 connections.

## 7. Overload

Offered 1,000,000 a second (commit 07ca05f), the cluster posted 233,000 a second and refused the rest, all as `OVERLOADED`, with
sequencers at 2.1 GB. The generator could not keep that schedule, so the true offer was nearer 400,000. Before the gates were
made the first limit, two refusals in three were sequence gaps.

## 8. On machines of their own

Three sequencers, one verifier and two load generators had a virtual machine of 8 cores each (Zen 5, with IFMA), and a single validator one of 2. Links were tunnels, with
TLS on top. Each run is `quayside load --shards 2` on 3 million accounts, and a cell has a figure for each generator. No run had a violation or an unaccounted request.

| commit | offered a second | for | p50, ms to `accepted` | p99 | slowest | note |
| --- | --- | --- | --- | --- | --- | --- |
| 57fc874's sequencer | 40,000 | 50 s | 9.3; 8.9 | 21; 19 | 75; 65 | |
| the same | 40,000 | 30 s | 12.6; 11.9 | 28; 29 | 58; 71 | while traced and profiled |
| 8b31645 | 200,000 | 50 s | 10.3; 10.3 | 24; 22 | 104; 106 | |
| 57fc874's | 208,000 | 50 s | 12.4; 10.6 | 38; 24 | 394; 105 | only one generator saw the 394 |
| bf379b9 | 40,000 | 40 s | 10.1; 9.6 | 30; 29 | 98; 96 | other machines, and a verifier of 4 cores |
| bf379b9 | 208,000 | 40 s | 11.9; 11.0 | 35; 34 | 66; 77 | the same |
| 8b31645 | 40,000 singles, over 20,000 connections renewed every 10 s | 50 s | 12.8; 12.2 | 2,685; 2,667 | 5,110; 4,017 | all served; the waits over 1.2 s are in the first 8 s |

We expected the sequencer to be the ceiling, and it is not. At 200,000 a second the leader took 2.1 cores and a follower 1.5. Its busiest goroutine, which runs the
rules, was 40% full, so the ledger's cap of 210,000 signatures binds long before. The waits of 200 to 450 ms from section 5 did not come back on a regular beat, so we
put them down to the shared machine. The two longest at 200,000, of 105 and 70 ms, fell as a node wrote its checkpoint, but other checkpoints passed unnoticed.

The median hardly depends on the rate. A request through a follower makes three and a half round trips and waits for one sync, of about 1 ms. So p99 is 19 to 30 ms, and mostly misses
the goal of 20. We did not trace the tail to a cause, and changed nothing for it. Singles cost a sequencer 2.1 to 2.5 cores, half of that in `net/http` and a tenth in handshakes. Their tail is the
moment at which all 20,000 connect at once.

### Five times the capacity

Offered 1,000,000 a second for 50 s, with the default caps. The most that was served without refusals is 208,000.

| build | accepted a second, from 10 s on | longest wait for `accepted`, from 10 s on | answers that took over 128 ms | longest wait in the first 6 s |
| --- | --- | --- | --- | --- |
| 8b31645 | 207,900 | 775 ms | 47%, at one follower | 1.5 s |
| 57fc874's | 208,400 | 368 ms | 28 to 31% | 2.4 s |
| bf379b9 | 208,300, from 20 to 40 s; the generators began 2.7 s apart | 547 ms | 3%, and none over 256 ms | 0.6 s |

Waits include the generator's pause of 200 ms after a refusal, and the answers include the first burst. So the share served was never the trouble: it is the cap. But each block made room for
420,000 transactions at once, the clients filled it at once, and refusals in the same requests waited for that burst to be run. The gates now see the room open evenly over a block time.
With small caps, `quayside chaos --faults overload,overload+pause:follower` served 104% on two seeds, before and after. A modest user waited up to 0.6, 0.6, 3.2 and 4.2 s before, and 0.5, 1.7, 3.1 and 3.1 s after.

The start of a flood can still be slow to answer. With no backlog there is no pressure, so the gates take about a second's work before they refuse anything.
In the last run only one generator was sending at first, which hides that.

A fault run with 512 signatures to a block, three runs sharing 8 cores, then served 86% (seed 2144), and two others 90 and 91%, where earlier builds had served 93 to 103%. With spare cores the builds did not differ, and on two starved machines, over 9 floods each, holding room back cost about 5 points.
Holding room back lowers the backlog by up to a block, which a starved machine with blocks of 200 ms may not have to spare. So the first 32,768 signatures' worth now opens at once, and such a chain is as it was.

### When the cores are the limit

To make the sequencers the limit, we gave them 2 cores each. They hold about 170,000 a second, and were offered 800,000 for 40 s. Each build ran once.

| build | accepted a second, from 10 s on | most answers within | longest wait | handovers during the flood | at 170,000: p50 to `accepted`, and share refused |
| --- | --- | --- | --- | --- | --- |
| 3be9056 | 210,000 | 2 s | 28 s, with 388,000 `unknown` | 5 | 260 ms; none |
| a lane of 4 MiB a core, and a minute's tenure | 171,000 | 0.5 s | 2.3 s | 0 | 65 ms; 0.5% |
| that, and turns at the state's lock (kept) | 190,000 | 0.5 s | 3.1 s | 0 | 120 ms; 1.5% |

The first build served most, and was of least use. Whoever led fell two blocks behind the ledger, handed over, and rebuilt its provisional state. The machines were only 70% busy,
and running blocks took a sixth of a core. We read that as a convoy: the lock was taken for each frame, and each time had to wait for readers that were waiting for a core.
The writer now keeps it for as long as it waited. With the second build the leader still fell five blocks behind, and with the third no handover came even after the flood.
