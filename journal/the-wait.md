# The wait for `accepted`

At 40,000 a second it took 10 ms at the median and 18 at p99. The targets were 2 and 5. **We reached 2.4 to 2.8 and 7 to 8 on quiet hosts, for 2 to 2.5 times the sequencers' processor time.**

Runs are `quayside bench cluster --rate 40000 --duration 16s`: 3 million accounts, 13 nodes and one disk, on 32-core AMD EPYC virtual machines with no AVX-512 IFMA.
[A patch](the-wait/time-each-hop.patch) times each hop, and is in every run of the new build. Its `hops.py` can also *pin* each role to cores of its own, as separate machines would: six for each sequencer.
*Stolen* is how long a run's cores waited for their host's. A session with 70 to 560 s of that told us nothing, and is left out.

| build | pinned | stolen, s | p50, ms | p99 | cores of three sequencers |
| --- | --- | --- | --- | --- | --- |
| before | yes | 0.2; 1.0; 10 | 9.5; 10.4; 10.4 | 18.8; 171; 22.4 | 2.4; 3.1; 3.1 |
| after | yes | 0.2; 1.0; 0.7; 31 | **2.4; 2.8; 2.7;** 3.2 | **7.8; 7.9; 8.5;** 20.2 | 6.0; 6.7; 6.7; 6.2 |
| after, with the load's old tick of 2 ms | yes | 0.6 | 4.1 | 13.5 | 4.5 |
| before | no | 0.7 | 10.5 | 277 | 3.0 |
| after | no | 43 | 5.1 | 47 | 6.1 |

## The hops

From the quiet run, in microseconds:

| hop | p50 | p99 | share of its slowest 1% that met a block being run |
| --- | --- | --- | --- |
| the load's tick, by subtraction | 350 | | |
| HTTP/2 both ways, likewise | 300 | | |
| waiting for signatures, and checking them | 216 | 1,601 | 83% |
| a follower's link to the leader, by subtraction | 230 | | |
| waiting for a batch | 270 | 1,416 | 36% |
| ordering and the preview | 84 | 594 | 76% |
| committing | 861 | 1,833 | 22% |
| of that, an append to a follower | 535 | 1,391 | 31% |
| of that, its sync | 275 | 907 | 17% |
| the whole call | 2,043 | 6,800 | 69% |

The roofline is one append and the client's round trip: 0.85 ms. Raft has one append on its way at a time, so a request also waits for half of another.
The rest is spread over some 28 hand-overs between goroutines.

**The tail comes with each block.** Blocks are being run for 7% of the time, and that holds a half to two thirds of the slowest calls. Unpinned, the verifiers then take every core.
Pinned, a request waits twice for the posted state's lock, for up to 0.4 ms each. We did not find the rest. We suspected the collector, but with `GOGC=off` p99 was 11 and 14 ms. The lock would go with a table of keys apart from the state.

### A second look at the tail

[A larger patch](the-wait/list-the-stalls.patch) lists each spell in which requests waited over 4.5 ms at their node, with the hops that were slow in it. Three runs of 16 s had p99 of 7.9, 8.1 and 163 ms.

| cause | share of those requests | how long |
| --- | --- | --- |
| the load's first requests and first block: first use of memory, we think, and collections of a small heap | 36 to 47% | 20 to 35 ms, and 240 in the worst run |
| later, an append or a sync that stalls, mostly as a block arrives | nearly all the other spells that were listed | 5 to 13 ms |
| later, the posted state's lock | 5 of 45 listed spells, four of them in the worst run | 5 to 10 ms |

So we built no table of keys apart from the state. We then guessed that the syncs wait for the file system's journal, which the validators share.
[Filling whole segments ahead, with `fdatasync`](the-wait/fill-whole-segments.patch), avoids that, and gained nothing. In the one quiet pair of runs of 32 s, p99 was 8.2 ms without and 8.8 with, and a sync's was 1.0 ms in both.
The host took 40 to 240 s from the other two pairs, which had 168 and 13.8 ms without, and 19.8 and 28.9 with.

On this machine one append takes 0.57 ms, 1.5 at p99 and 4.9 at p99.9, and a request waits for about two. A stalled append holds up every request behind it, so a request's p99 is near an append's p99.9.

Of the sequencers' processor time, 25% is signatures in batches of a few, 21% system calls, 9% the Go scheduler and 7% the rules. That is one profile at 20,000 a second, on five busy cores.
All but the last are paid for each request or batch, and batches grow as cores get scarce. Only a longer wait would save them.

### A third look: the kernel's run queues

[A patch](the-wait/third-look.patch) on fd0fdb2 has the hops, and a switch for each thing that we tried. All runs were pinned. "Later calls" leaves out the first 3 s and the load's tick.

Appends stalled for longer than their syncs, signature checks stalled on all three nodes at once, and both came in a block's first 20 ms. Yet two thirds of the sequencers' cores were idle, while their threads spent 1.6 s of each second queued.
Our reading is that Linux wakes a thread onto the core that has just begun the block, which still looks quiet, and it waits there for a time slice. We did not trace that, but `sched_yield` after each frame removed most of those spells.
A busy machine would make each yield dear, so a block gives way only for its first sixteenth of a block time.

Each row is one run of 12 to 16 s, unless it has more figures. Like runs differ by up to 0.3 cores and 0.7 ms at p99, so one run cannot show a smaller gain.

| change | p50, ms | later calls' p99 | sequencers' cores | kept |
| --- | --- | --- | --- | --- |
| none, for 20 s | 2.7; 2.7 | not taken | 6.45; 6.54 | |
| none, on a machine that had just started | 3.1 | 8.0 | 6.96 | |
| yielding after each frame | 2.6 | **5.2** | 6.53 | yes |
| sleeping 1 ms instead, and decoding blocks on one core: a block takes 476 ms, not 135 | 2.7 | 5.2 | 6.36 | no |
| CUBIC, since BBR paces and probes | 2.6 | 6.7 | 6.62 | no |
| an unread preview rests 4 ms, and the load's tally 2 | 2.6 | 6.4 | 6.37 | no |
| the follower that answers second rests 2 ms: a third fewer appends | 2.7 | 6.6 | 6.10 | no: a commit takes 0.1 ms more |
| `fdatasync` | 2.6 | 5.7 | 6.31 | no |
| *with the yield:* | | | | |
| the load sends a request and its prefix in one packet, not two | 2.8 | 5.9 | **6.22** | yes |
| that, reading 2 KiB of a stream at once, and reusing the warmest checker | 2.7 | 5.0 | 6.30 | no |
| time slices of 0.1 ms, by `sched_setattr` (2.6 s stolen) | 2.9 | 7.0 | 6.74 | no |
| no lock on the posted state, which is unsafe and only a bound | 2.7 | 5.4 | 6.66 | no |
| *with the yield and whole packets:* | | | | |
| timer slack of 1, 15 and 150 µs, not 50 | 2.8; 2.8; 3.0 | 5.9; 5.5; 6.2 | 6.60; 6.73; 6.20 | no |
| yielding while senders' shares fade, which takes 3 ms each second | 2.8; 2.6 | 5.5; 5.2 | 6.48; 6.21 | no: under 2% of slow calls met a fade |

**A chain's first block** held the state's lock for 25 ms, and for 120 to 160 on a machine whose memory had never been used. Its orders open a hundred slabs, and each first touch waited while another slab was moved to huge pages.
[Resting before each move](the-wait/pace-slabs.patch) cut that to 5 to 7 ms. So did taking those slabs from the reserve, which was done for the verifier meanwhile, so we dropped ours. The load's first 25 ms are still slow, and are 0.35% of a 16 s run.

The two kept changes together then ran in turn with the build before them, with no patch, for 16 s. **They gain about 0.7 ms at p99 and 4% of the sequencers' time,** less than the single runs suggested.
The last two rows are another series, unpinned.

| build | stolen, s | p50, ms | p99 | sequencers' cores | the load's | the whole command, s |
| --- | --- | --- | --- | --- | --- | --- |
| before | 19; 0.5; 0.3; 1.0 | 3.9; 2.7; 2.6; 2.8 | 17.2; 8.4; 7.7; 8.4 | 6.37; 6.69; 6.63; 6.70 | 1.34; 1.32; 1.35; 1.39 | 382; 316; 310; 315 |
| after | 7.8; 0.4; 0.4; 4.8 | 3.2; 2.7; 2.8; 3.1 | 9.7; 7.8; 6.8; 7.8 | 6.29; 6.31; 6.45; 6.66 | 1.26; 1.29; 1.24; 1.26 | 311; 304; 307; 319 |
| a1dfb71, unpinned | 3.9; 1.7; 0.9 | 10.9; 10.4; 10.4 | 247; 24.4; 23.3 | 3.29; 3.09; 3.02 | 0.85; 0.81; 0.79 | 320; 255; 257 |
| after, unpinned | 1.9; 5.6; 0.2 | 3.8; 3.8; 3.4 | 13.5; 16.6; 12.6 | 6.28; 6.33; 6.16 | 1.53; 1.49; 1.45 | 322; 324; 307 |

Each series' first run met memory that had never been used. Whole packets change only the load, but any client of `SubmitStream` that uses Connect for Go sends two as it did.

### The roofline of the tail

In one quiet run with both changes, in microseconds. The probe is another process, which overwrites 2 KiB and syncs it 216 times a second.

| | p50 | p99 | p99.9 |
| --- | --- | --- | --- |
| the probe's sync | 373 | 1,727 | 4,071 |
| the log's sync | 297 | 977 | 3,336 |
| an append, with that | 584 | 1,468 | 4,142 |
| a commit | 937 | 1,991 | 4,701 |
| waiting for a batch | 300 | 1,344 | 3,567 |
| waiting for signatures, and checking them | 268 | 1,560 | 3,050 |
| the whole call | 2,282 | 5,573 | 11,967 |
| from when it was due | 2,700 | 6,600 | 13,500 |

Most of the longest spells that are left are syncs of 3 to 6 ms on two or three sequencers at once, since they share a disk. They also came with every other node's files in memory.
A node syncs 1,480 times a second, and one in a thousand takes over 3.3 ms, so it spends at least 0.5% of its time in those. They and the load's start thus take most of the 1% that may be slow.
A request can meet two syncs, which at their p99 are 2 ms, so the disk by itself does not rule out 5. It leaves no room for it above a median of 2.7.

The median is 0.4 ms of the load's tick, 0.3 of HTTP/2, 0.27 of signatures, 0.25 of links, 0.4 of batching and running, and 0.94 of committing. One sync and both round trips are 0.9 of the 2.7.
No one hop holds the 0.7 ms that is missing. We did not try appends that overlap, which Raft's library cannot do safely, or answering without its goroutines.

### Where the processor time goes

The whole of `bench cluster` took about 35% more than on a1dfb71. These are cores during a pinned run of 20 s, twice each, before this look's changes:

| build | sequencers | of that, the kernel | validators | verifiers, with their challengers | the load | the whole command, s |
| --- | --- | --- | --- | --- | --- | --- |
| a1dfb71 | 2.83; 2.60 | 0.85; 0.65 | 0.66; 0.50 | 1.46; 1.37 | 0.67; 0.66 | 265; 243 |
| fd0fdb2 | 6.45; 6.54 | 2.23; 2.20 | 0.57; 0.47 | 1.46; 1.46 | 1.31; 1.31 | 338; 343 |

So it is all the price of the shorter wait, and none is the challenger's. The load sends 10,600 requests a second of under four transactions. The sequencers check 8,700 batches of signatures at 0.16 ms each, which is 1.4 cores. They sync 4,400 times, and their threads wake about 65,000 times.
Idle cores are not the cause: `GOMAXPROCS=4` left 6.4 cores, and Go's monitor thread takes 0.03. Each saving that we found beyond whole packets either lengthens the wait or is lost in the noise.
Checking all signatures at the leader, in one batch for each append, might save a core. But a forgery must be blamed on its connection, which only the gate knows.

## Each change by itself

Each row compares single runs on one machine. The first five were unpinned, and their p99 ranged from 24 to 175 ms with no pattern.

| change | p50 before | after | cores before | after | kept |
| --- | --- | --- | --- | --- | --- |
| the load sends every 0.5 ms, not 2 (this changes only the measurement) | 5.2 | 4.0 | 4.6 | 6.2 | yes |
| zeros ahead of the log's records: a sync falls from 0.70 ms to 0.35 | 4.8 | 4.0 | 5.8 | 6.2 | yes |
| two batches unanswered, not one | 4.0 | 3.6 | 6.2 | 6.4 | yes |
| `fdatasync` | 4.0 | 3.9 | 6.2 | 6.0 | no |
| no disk at all | 4.0 | 2.5 | 6.2 | 6.3 | |
| any number of batches unanswered | 2.4 | 2.3 | 6.0 | 7.2 | no |
| that, with no wait at the gate, and `fdatasync` | 2.3 | 2.2 | 7.2 | 7.1 | no |

Dropping the two gatherings of 4 ms is the remaining 4.5 ms. Under the same requests as before, the sequencers take 4.6 cores and not 3.0: the rest is the load's smaller requests.
Each request of a stream also took the state's lock in turn, so streams queued during a block: the client's p99 was 8 to 17 ms above the node's. With one look-up for each batch it is 1 to 2.5.

We first meant to shorten the gatherings. But Go sleeps for 1.1 ms when asked for 0.1, so each stage now waits for an event.

## Small frames

Batches have about 20 transactions. As frames they would take over 40% of a block's frames, and their margins 30% of its work.

- **An open frame in the log** needs each signature's 96 bytes there, and a new leader that can finish it. We did not build it.
- **Joining** logs each small frame whole, and later the frame that replaces them. A new leader needs nothing new. It doubles the log's bytes and the aggregating, but only while frames are small.

A turn cannot be joined, since its draws were foreseen from where it starts. So the leader makes turns only when the block's work calls for them, and then gathers for 4 ms as before.
A light load thus also keeps its order of arrival. Ending a turn at the first misfit would need no reordering, but then one transaction in fifty could make everything serial.

## What turns declare

`BenchmarkLeader -accounts 1000000 -txs 3000000 -width 4`, built with the least margin and turns always on. Caps of 3,400,000 leave 2,876,000 beside the inbox, and blocks pack to 99%.

| mix | work declared for a transaction | so, a second at those caps |
| --- | --- | --- |
| `exchange`, with no turns | 5.7 | 250,000 |
| `exchange` | 1.53 | 930,000 |
| `lean`: a fifth of it by traders with no spare funds | 1.74 | 820,000 |
| `tight`: all of it | 2.47 | 580,000 |

Only credits from others count as unposted. If an account's own unposted cancel frees less than was foreseen, a later move between markets can still fail in a turn.
Counting those too would put off every maker whose turnover in two blocks is more than its spare funds.

## A silent leader

The longest wait was 1.05 s, and we expected to shorten the election. But that took under 0.4 s: the Go client gave a node 1 s, and the TypeScript client 5.
A shorter limit would abandon requests on slow links. So a late request now also goes to the next node, and no timeout of the sequencers changed.
In ten pauses each, twelve Go clients and no other load waited at most 0.39 to 0.40 s, and 0.41 to 0.43 s through gateways.
