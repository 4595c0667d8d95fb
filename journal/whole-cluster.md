# The whole cluster at the named caps

## The question

Does a whole cluster serve 400,000 a second at the `400k` caps, and a million at `1m`, with p99 to `posted` within 3 s and under 0.1% refused,
while nodes are killed and one challenger removes 200 false roots? And does one hot account still stop it?

One machine of 32 cores cannot say. At a million, three sequencers take about 18 cores, the gateways 8, a challenger, a verifier and the liars 20 or more, and the load 6.
Nor can it show the wait for `accepted` when the nodes do not share a disk.

The smallest cluster that can has 17 machines and 90 cores: five ledger nodes of 2 cores, three sequencers of 8, four gateways of 4, and 8 each for the challenger, a verifier that serves reads, the liars and two loads.

## The answer

**400,000 holds. A million does not, on sequencers of 8 cores:** they served 857,000, where release 0.2.0 had served 992,000 at unsafe caps.

The machines were AMD EPYC virtual machines with AVX-512 IFMA, over TLS, with 3 million accounts. Their hosts took up to 3 cores from a sequencer and 5 from a load, and tunnels took one of the leader's.
A round trip took 2 ms, so we did not measure the wait at 40,000. Disks of 24 GB kept the runs short. The `400k` caps had passed the drill, and the others had not.
Every run is listed. None had a wrong answer or an unaccounted request by the load's checks; the audit did not run.

| caps; seed | offered, seconds | with | served | refused | p99 to `posted` | cores: leader; followers |
| --- | --- | --- | --- | --- | --- | --- |
| `400k`; 9022 | 400,000, 270 | kills, liars | **399,955** | none | **2.73 s** | 2.3; 1.2 |
| `1m`; 3780 | 1,000,000, 150 | kills, liars | 856,574 | 14% | missed | about 6; about 4 and 5.5 |
| the same | 1,000,000, 70 | both changes below, and 3 cores for each run of the rules | 885,121 | 11% | missed | 5.3; 3.2 and 3.5 |
| the same | 1,000,000, 70 | both changes, and the slowest machine leading | 665,314 | 33% | missed | 5.4; 2.0 and 2.3 |
| `1m` with twice the work; 6364 | 800,000, 60 | the hot skew, and that leader | 588,233 | 23% | missed | 5.3; 1.7 and 2.0 |
| the same | the same | the hot account's shard signed too slowly to start | 239,947 | none | 2.13 s | |
| the same | the same | the hot skew, and a faster leader | 758,247 | 3.8% | missed; 2.73 s in the other shard | 4.9; 2.6 and 3.2 |

The first two were at f7554d4. Kills were of the leader, a validator and the only challenger, for 15 s each. In both, that challenger removed all 200 false roots, and the batch was final on time.
Since its restart, its slowest move had taken 3 blocks at 400,000, and at most 10 at a million. The loads ended before the duels did.

**The hot account's gateway is no longer the limit.** It used 2.3 of its 4 cores, and passed a neighbour on. The account was refused only while everybody waited 0.8 s for the leader, and was fully served again for the 25 s between two such spells.

## What limits a million

The leader's machine was full. Its two runs of the rules took about 2.8 µs a transaction each, on four cores, where one core needs 1.1. A fifth of a sequencer's processor time was helpers spinning.
We made two changes, and measured them only together:

- The posted state's run takes helpers only for the frames that would be late, and no longer for the rest of a block.
- A burst no longer makes up for an idle spell in how busy a node is. Half-idle gateways had passed 8% of the traffic to the sequencers, and afterwards passed them none.

With 3 cores for each run the leader served no more than in the first 50 s with 4, which was 904,000. So it keeps half the cores.

In that run the thread that tries turns ran for only 76% of the time, and the first 10 s had been served in full. We did not find what it waited for.
Our guess is that refused streams all wait for their answers, pause, and then send their arrears together, so that the leader idles and is swamped in turn.
If so, a stream should wait for the leader's queue as it now does for signatures. That, and sequencers of 16 cores, are the next things to try.

## A second visit: the questions

1. What does the leader's builder wait for at a million, and which way of running turns serves most on a sequencer's 8 cores? A leader alone on 8 cores takes over a million, so the loss shows only with real links, followers and gateways.
2. Do the default caps hold 400,000 a second for 20 minutes, with kills and liars, so that batches become final under the load?

The same 17 machines are the fewest that can say.
The second question holds them for 20 minutes, so the first goes on meanwhile on 17 more.
