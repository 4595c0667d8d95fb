# A leader for a million a second

A released leader stopped near 450,000 a second. `BenchmarkLeader` feeds checked transactions to a real leader with two Raft followers on loopback, with
real files, and a clock for a ledger. Figures are from an 8-core Zen 5 virtual machine, with 3 million accounts and 12 to 20 million transactions of the exchange
mix, one run each unless noted. That machine's speed drifts by a fifth between runs. Processor time includes both followers' logs.

## The bottlenecks in turn

| step | accepted a second | processor ns each | what was full, in ns a transaction |
| --- | --- | --- | --- |
| at first | 781,000 | 5,360 | the rules thread 1,350; ordering 700 |
| tickets in pages, no records for an unread feed, batches of 4,096 | 942,000 | 4,140 | the posted state 1,160; the rules thread 1,090 |
| edition 1's books and the executor, on one core | 1,066,000 | 3,470 | both runs about 830 |
| the same on two cores; on three | 1,233,000; 1,362,000 and 1,600,000 | 4,080; 4,210 and 3,780 | the rules thread 670 |
| no waves are recorded | 1,919,000 | 2,880 | the rules thread 500; ordering 410 |
| signatures aggregated beside the ordering thread | 1,565,000 | 3,710 | the rules thread 590; ordering 230 |

The last row is slower. Even the benchmark's own copying took half as long again in that run, so we put it down to the machine, and kept the step for its ordering thread.
The first two rows had blocks of 0.5 s, since blocks could not yet hold the bytes. Offered a million a second for 45 s, the median wait is 10 ms, and the longest in most
stretches of 2 s is under 50 ms. There are stalls of 200 to 450 ms at the start, and at the first checkpoint and snapshot but not the second. They look like first use of memory, and we did not prove that.

- **Tickets.** A map of every transaction cost 260 ns. They are now written in ticket order, each with the distance to its key's last. A hot key would make that chain a
  million long, so every sixteenth is also in a map. Adding one costs 45 ns.
- **Separate machines told what the benchmark could not.** Their cache misses cost about twice as much. With resends about, every accepted transaction searched the map of parked
  ones (250 ns), and each from a gateway read its key's cell alone (550 ns). Both now go through a small filter or a prefetch.
- **Marks waited for the block before.** The follower of the ledger ran a block before it took the next, so a slow run delayed `posted`, and then cost the leader its place.
  A head is now published while the last block runs.
- **A wrong guess:** we held the posted state's lock for 16 frames at a time, for the lanes' sake. Each request of a stream takes that lock once, so streams queued behind every block.
  It is one frame again, unless the run is late.
- **Lanes cost small chains dearly.** A store with lanes has 4 MiB for each run of cells, and so has each checkpoint's copy. That was a third of the tests' processor time.
  A state now gets lanes only at 65,536 keys, or after a million transactions.
- **Read from the source, not measured:** Raft reads 1,024 entries for a follower that is behind, of which 4 MiB are sent. At this rate that is 170 MB a call. The last entries read are now kept.

## Running the rules once lost

The plan was that the posted state takes the preview's changes when a block is as foreseen. We built the costly part
([the patch](fast-leader/patch-in-place-of-a-run.patch)): the preview records waves, and they are packed and patched into a third store.

| ns a transaction, on one core | the preview's thread | the posted state | both |
| --- | --- | --- | --- |
| once: record, pack (160) and patch (135) | 850 | 300 | 1,150 |
| twice, recording nothing (the runs less the 170 of recording in their profiles) | 680 | 660 | 1,340 |

So it saves about 190 ns of some 3,500, and puts 170 on the one thread that limits the leader. It is also not exact. The preview guesses each frame's height, the count of
payouts and where blocks begin, and cells depend on all three: a reference's day, the outbox, and the counts of usable and old keys. Equal outcomes do not prove equal cells.
A posted state that drifted could number a new key wrongly, and a frame with one wrong signature loses everyone's transactions in it. Guarding that needs a second statement
of what the rules read. We run twice.

A follower could drop its preview while no feed is open. It would then need a copy of the state and a run of the whole backlog before it could lead, which we estimate at over a second
at a million. We kept it warm. It only skips the feed's records.

## Light load missed its target

`bench cluster --rate 40000 --duration 26s`, all 13 nodes and the load on those 8 cores, in turn with b792e2f. Cores are over 20 s.

| build | sequencers | validators | verifiers | all | p50, p99 to `accepted` |
| --- | --- | --- | --- | --- | --- |
| b792e2f | 2.99; 3.18 | 0.74; 0.76 | 0.99; 0.98 | 4.71; 4.92 | 5, 31 ms; 6, 40 ms |
| gathering for 4 ms | 2.11; 2.13 | 1.01; 1.09 | 1.04; 1.08 | 4.17; 4.29 | 10, 105 ms; 10, 111 ms |
| later, with the lock mended; a noisy run | 2.29 | 1.18 | 1.57 | 5.04 | 11, 319 ms |

The sequencers take 0.69 of what they did, and all nodes 0.88, against a target of 0.65. Validators now sync and sign for each chunk. What is left in a sequencer is spread:
a sixth each for signatures, in batches of about 50, and for the rules, and the rest in syncs, sockets and waking up. Gathering for longer would pass 20 ms. The slowest waits come
with each block, when three verifiers and three sequencers run it on the same cores, so this machine cannot show a p99 of 20 ms for either build.

## A new leader

At 200,000 a second a killed leader was replaced in 0.9 s, and the next took jobs 0.24 s later. Each follower's timer rings after one to three timeouts, and the first
is refused until the second's has. Now the two compare their silences after one, and the better log stands. In one run with a frozen leader, the next took jobs 0.1 s after it stood.
In one with a killed leader Raft's own timer rang first, and the old way took 0.8 s: a node that is already a candidate cannot be prompted.

| fault, at 200,000 a second | refused | longest wait for `posted` |
| --- | --- | --- |
| the leader is killed, before that change | 0 | 2.8 s |
| it is killed, and later a validator, after it | 0 | 3.06 s, with p99 2.66 s |
| it is frozen for 8 s | 0 | 10.1 s, by the load's streams to that node, which stayed with it until it thawed |

The earlier refusals did not come back. The caps and the gates' room had both grown meanwhile, and we did not tell which mattered.

## What the tests found

- A follower rebuilt its preview whenever a block reached it before Raft brought the block's chunks. It also checked those signatures again. Both now wait for the log,
  which keeps its last 512 posted steps for them. That was the rare failure of `TestProvisionalFeedForeseesTheLedger`, as far as we can tell: a test that holds the log back gives the same reset every time.
- A pledge that was taken between the two questions of a round was never logged, and operators wait for that line.
- After a theft, chunks could be posted while the preview was rebuilt, and a resend then got `used` in place of its ticket.
- Two fixes for one fault in `lineage.go`, each safe alone, were unsafe together. One was taken out.
