# The leader's tail

## The problem

With [the stages](staged-leader.md), a cluster at 400,000 a second had a median of 23 ms to `accepted` and a p99 of 160 to 235. On 19 machines
the leader handed its lead away three times in 40 s, since it ran blocks 3.6 s late. The aim is a p99 of 20 ms, and a takeover in 0.5 s.

## How it was hunted

`go tool trace` of `BenchmarkLeader` listed each goroutine that ran, or waited, for over 5 ms. That found the stalls that are in the code.
For a whole cluster, [a patch](leader-tail/probes.patch) logs each batch's time in each stage, and each sync, call, collection, block and
checkpoint. Its script prints the slowest batches beside whatever else happened then. That found the stalls that come from neighbours.

## What answers waited for

| cause | size | cure |
| --- | --- | --- |
| The posted state's lock | `order` waited 19 to 45% of its time | the run copies each key into a table with no lock |
| Hashing a chunk at its cut, in Raft's state machine | 6 to 15 ms, four times a block or more | hash each frame as it commits |
| Emptying the map of tickets at each block | 12 to 22 ms | forget a page at a time |
| A batch waited for two earlier ones | 3 ms at the median, and larger batches in every stage | 512 transactions wait for none |
| A checkpoint's copy of the state | 49 to 198 ms | pack it on one core |
| A rebuild's copy | up to 505 ms | a quarter of the cores |
| A verifier's sync of 64 MiB of history, on the same disk | 20 to 45 ms, every 4 s | write it a MiB at a time |
| A rare `cancel_all` filed every unposted order in a map, which each block then searched | not measured: the mixes have none | chain each account's |
| A new leader waited for the last block's run | up to the 1 s of that run | the standby has read that block's nonces |

## Measured

`bench cluster --accounts 3000000 --rate 400000 --skew hot --duration 22s --gateways 4 --verifiers 1 --connections 24`, on a quiet AMD EPYC of
32 cores with no IFMA. The times are inside the leader, from its queue to the commit, for the last 17 s. Each cell has three runs.
The first two rows ran in turn, and the third on another such machine.

| build | median, ms | p99 | the longest | cores withheld |
| --- | --- | --- | --- | --- |
| no lock, and [vouchers](vouchers.md) | 13; 9.6; 10 | 158; 41; 47 | 303; 84; 90 | 0.96; 0.16; 0.36 |
| and hashing, tickets, batches of 512, and keeping up | 5.6; 5.4; 5.6 | 36; 30; 46 | 54; 46; 94 | 0.25; 0.07; 0.07 |
| and the checkpoint, history's sync, and `cancel_all` | 5.5; 6.0; 5.9 | 35; 30; 37 | 65; 41; 68 | 0.05; 0.09; 0.10 |

Clients of the last saw a median of 14 to 15 ms and a p99 of 69 to 93. Their worst second was the first each time.

The changes were not run singly. But each has its own stage or event in those runs, and so its own gain:

| change | measure | before | after |
| --- | --- | --- | --- |
| no lock | `order` waiting for the posted state, of its time | 0.19, in [the earlier table](where-the-time-goes.md) | 0 |
| hashing | the state machine's p99 for an entry, ms | 1.0 to 1.1 | 0.2 |
| tickets | blocks, of 8 or 9, at which `order` made a wait of over 30 ms, in the two quiet runs | 7; 5 | 0 |
| batches of 512 | the median wait in the queue, ms | 3.0 to 3.5 | 0.7 |
| history's sync | the leader's longest sync, ms | 36 to 47 | 12 to 16 |
| the checkpoint | the longest wait during the leader's, ms | 84; 94; 303 | 35 during a follower's. The leader's was beside none of the ten slowest, if the run had one |
| a rebuild's copy | the longest wait at each of four, in `BenchmarkLeader` on 8 busy Xeon cores | 505; 19; 310; 32 | 21; 6; 36; 8 |

That last run also had a wait of 309 ms at its start, before any copy. Batches of 512 cost processor time: 2.8 cores on the leader, against 2.6 to 2.7. It writes twice as many entries.

## Keeping up

Both runs of every node have a gauge, and [ask for a lower rate](../docs/contributors/scheduling.md#keeping-up) when they are behind.
These lost by argument, and were not built:

| option | why |
| --- | --- |
| A window of tickets, as in TCP | After a miss both followers rebuild, two blocks behind, and the leader would stop for a second |
| Refusing at the gates by what has not been run | Pressure is in blocks at the caps, and four of `1m` are ten seconds of a slow machine's work |
| Obeying a lone follower | It cannot be elected without its leader, and could hold it up |
| The readier follower stands first | Raft elects the longer log anyway, and two that compare moving figures can both stand. So whoever wins hands over |

In one pause at 600,000 a second the winner was behind. It handed over after 56 ms, and its peer took requests 11 ms later.

## Takeovers

The same cluster at 450,000 a second with `--caps 1m`, whose leader was paused for 2.5 s, twice in a run. The longest waits for `accepted`:

| build | ms | cores withheld |
| --- | --- | --- |
| before the standby prepared its tables | 1,051; 690 | 1.7 |
| after | 622; 584 | 3.2 |

Five more runs, of which two were of the later build, were overloaded before any pause. The host withheld 8 to 10 cores in four, and the fifth was a machine's first.
They served 246,000 to 398,000 a second, and say nothing of takeovers. Pausing a validator for 2.5 s left the longest wait at 135 to 221 ms, against 155 in two seconds with no fault.

A new leader's first batches met keys in every page of two empty tables. On a busy Xeon, its first 302 transactions took 30 ms to order and
59 to frame, and the next batch 101 to order. With the pages made beforehand, the first 520 took 1 and 5.

**The aim of 0.5 s is missed for a paused leader.** Followers notice after 0.39 s, which is Raft's timeout of 350 ms and a look. The vote and the
first entry take 30 to 50 ms, and the rest is links and the queue. A shorter timeout is the cure. It was not tried, since a host that withholds the processor would cause more elections.

## Other loads

| load | result |
| --- | --- |
| 40,000 a second, no gateways, nothing withheld | a p99 of 6.0 ms inside the leader, and of 11 for clients, whose median was 3 |
| `BenchmarkLeader`, three side by side on a host that withheld about a quarter | 1.11 to 1.16 million a second, with the rules at 855 to 881 ns |
| the same, once, on 8 Xeon cores | 1.48 million, and 671 ns |
| `-skew hot -rate 100000 -burst 300ms`, on that busy host | waits of up to 569 ms: a million a second is more than the rules' 1,346 ns allowed |

## Wrong guesses

- **Collections.** There was one in 2.5 s, with pauses of 1 to 1.5 ms at the median and 13 at worst. They were beside under a fifth of the slow batches.
- **That a copy stalls the process through `MADV_COLLAPSE`.** Without that call, copies on all cores still held answers up for 277 ms.
  Giving way after each piece did not help either. Only fewer cores did.
- **That hashing a chunk did not matter,** as [the last entry](staged-leader.md#what-failed) found by sharing it among cores. That left the stall, only shorter.
- **That the table of signers would cost the run nothing.** On 19 machines it took 9% of that thread, since readers hold its lines. Another core now writes it.
- **That the leader fed one validator.** It sent about three copies of each chunk. It has a chunk first, so it wins each race to help a slow validator,
  which is the likely cause. It now helps 250 ms after the followers do.

## What stands in the way

- **The crowd after each block.** Nearly every slow batch that is left comes 0.1 to 0.5 s after one, when three sequencers, a verifier and the load all
  run it. Every stage is then slow at once, with no single stall. A thread under `nice` seems to keep a woken one waiting for its time slice.
  With the verifier under `chrt -i 0` the p99 inside the leader was 25 ms against 50, in one run each, with 4.3 and 2.1 cores withheld.
- **The rules' thread** is the limit of the rate, and the posted state's is as slow.
- **The first second** of a load touches new memory on every node, which takes 40 to 56 ms inside the leader.
- **Raft has one append in flight** to each follower, so an entry waits for half a round on average. Its library's pipeline can deadlock.
- **A batch with a `cancel_all`** still waits for one frame of the posted state's run.
- Each transaction is still parsed twice in the leader, which is 2% of its processor time.
