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

## The second answer

**400,000 holds for 20 minutes. A million still does not, on sequencers of 8 cores.** Every run is listed, here or [below](#before-and-after-in-turn). The audit did not run.

| processors; commit; seed | offered, seconds | with | served | refused | p99 to `posted` |
| --- | --- | --- | --- | --- | --- |
| IFMA; 1f427f85; 8172 | 400,000, 1,200 | 9 kills, liars | **399,993** | none | **2.40 s** |
| IFMA; 60ea1911; 22217 | 1,000,000, 170 | 3 kills, liars, a second verifier for reads | 822,614 | 17% | missed |
| no AVX-512; de2b1af; 12708 | 1,000,000, 60 | timers | 669,729 | 32% | missed |
| the same | 800,000, 210 | the first trials below | stopped: its host took half the verifier's cores, and the load waits for a verifier | | |
| the same; 1558 | 400,000, 400 | our script killed two sequencers at once | stopped: it served in full again after 18 s with no quorum | | |
| IFMA; de2b1af; 12708 | 1,000,000, 150 | the first trials | 685,620 | 31% | missed |
| IFMA; 1f427f85; 8912 | 1,000,000, 160 | the second trials | 864,586 | 13% | missed |
| the same | 1,000,000, 164 | the third trials | 870,820: after 85 s the load waited for a verifier that gave 790,000 | 2.3% | missed |
| the same; 14576 | 40,000, 30 | no gateways | 39,978 | none | 2.14 s |

In the first two, the leader, a validator and the only challenger were killed for 15 s each, and that challenger removed all 200 false roots. In the first the duels ended under the load.
To fit 24 GB, it had a window of 240 blocks, `keep_blocks`, and 1,000 MiB of history. So the load could not read the old roots back, and reported that check as not made.
The stopped run at 400,000 counted one violation in each shard, as the log took its new id. We lost the text, but a second id is one unless `--log-ids` allows it. No other run had any, or an unaccounted request.
At 40,000, `accepted` took 13.5 ms at the median and 47 at p99. The tunnels' round trip is 1.8 ms, so that says nothing of [the wait](the-wait.md) on real links.

### What the builder waited for

**Our guess was wrong:** under overload it lacked a batch for only 0 to 7% of the time. [Timers](whole-cluster/time-each-stage.patch) showed that for 11 to 18% it waited for its own frame writer, at the end of each batch.
The writer needs a third of a core. But two teams of four spin on all eight of Go's processors, so it and the session stand in the run queue.
The posted state's run was starved too. In the second trials the leader fell three blocks behind and was replaced five times in 160 s, at about a second's service each.

The trials change the sequencers' ways every 10 or 20 s within one run. Figures are the leader's means, from one to three spells each, and differences under 5% may be noise.

| trials | way | thousands a second | wait for the writer | cores | kept |
| --- | --- | --- | --- | --- | --- |
| first, on a slow leader | as before | 674 | 12% | 5.4 | |
| | a run takes a decoder before it takes a team | 721 | 11% | 5.3 | yes |
| | that, one parse less, and fetching unposted credits ahead | 759 | 13% | 5.5 | yes |
| | all three, with teams of three | 734 | 7% | 5.0 | no |
| | all three, and the leader tries turns on one core | 646 | 2% | 3.6 | no |
| second, on three leaders | all three | 873 | 16% | 5.5 | |
| | and the builder aggregates what the writer has not reached | 896 | 13% | 5.7 | yes |
| | or batches of up to 49,152 | 925 | 8% | 5.7 | no |
| | or a team of three for the posted state | 891 | 14% | 5.4 | no |
| | or `GOMAXPROCS=11` | 793 | 8% | 5.6 | no |
| third, in its first 80 s | only one run has a team at a time, and the posted state's only once the next block has come | 896 | 7% | 5.2 | yes |
| | that, with the large batches | 983 | 8% | 5.1 | |
| | those, and the builder aggregates | 977 | 2% | 5.3 | |
| | large batches, and the posted state keeps its earlier deadline | 948 | 5% | 5.3 | no |

With one team at a time no loaded leader was replaced, in the third trials or in the run with kills.
**Large batches seemed to gain 6 to 10%, and are the next thing to build.** We left them out since on a leader of two cores one would take a quarter of a second, which the gates take for a silence. Their size should follow the leader's pace.

`BenchmarkLeader -width 4 -work 6000000 -txs 12000000 -rate 1000000`, on 8 cores of a busy machine, could not tell the first three apart. In processor µs a transaction:
before, 5.4, 5.4 and 6.3; the decoder, 5.2, 5.3 and 5.6; the parse, 4.3, 5.4 and 5.4; the fetch, 5.7, 5.8 and 6.2; all three, 5.0 and 5.2. So the fetch rests only on a profile, where those counters were 7% of trying turns.
The decoder alone cut a follower's unhurried run from 1.44 µs to 1.28, without AVX-512.

### Before and after, in turn

**The changes save the leader about 8% of its processor time. They show no gain in rate that is larger than the hosts' noise.** These runs offered a million for 50 s, with no faults, seed 22217 and the same machine leading at the start.

| build | served, thousands a second | refused | the leader's cores |
| --- | --- | --- | --- |
| de2b1af, with timers | 971; 859; 887 | none; 13%; 10% | 5.7; 5.8; 5.8 |
| 60ea1911 | 926; 841; 987 | 6.5%; 15%; none | 5.3; 5.2; 5.5 |

The last had p99 of 2.98 s to `posted`. So the trials' figures, which add up to more, promised too much.

### The roofline

| on the leader of the third trials, µs a transaction | with a decoder | with a team of four |
| --- | --- | --- |
| trying turns | 1.24 | 0.76 |
| the posted state's run | 1.02 | 0.75 |

One team that is shared perfectly between them gives **1.1 million a second,** before any wait for a lock or for the writer. Processor time gives the same on the slow leader of the first trials:
5.9 µs without spinning, and 1.3 for the tunnels, on 8 cores. A frame of 256 transactions has three barriers, so four cores gain only 1.4 to 1.6 times.
A million therefore needs 90% of the roofline, on hosts that differ by a third. It takes more cores, which these machines cannot have, or a leader that does not run the rules twice.

The caps leave little room too. At 1,050,000 a second, the backlog of one second without a leader takes 20 s to drain. Even the first ten seconds, served in full, had p99 of 3.1 to 3.3 s.
