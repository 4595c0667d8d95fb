# A leader that is new, or cold

At 900,000 a second, 0.62% were refused: as the load began, and while a new leader worked off its queue. Over three sites at 200,000, 0.37% were.
The ledger had room in both. A log of each gate's terms of pressure, ten times a second, and a profile of the first second found five causes.

Sequencers had an 8-core AMD EPYC virtual machine each. Seven validators shared three of 4 cores. There were 3 million accounts, 2 s blocks, TLS and one verifier.
At 200,000 that verifier shared a machine with two gateways. At 900,000 four gateways had two machines, and so had two shards of `load`.

| cause | cure | before | after |
| --- | --- | --- | --- |
| Gates refused once the wait passed 0.5 s, and excused an election for 2 s. At 90% of its pace, a leader needs ten times its outage to catch up. | The limit is 1.3 s until a queue has lasted 15 s. | | |
| A new leader parsed the whole backlog first, at 135 ns a transaction. | Followers read it as it commits. | 178 ms from the vote to the first job, at 200,000 | 23 ms; 31 ms at 900,000 |
| Raft's timer and the quick election waited for the same silence, so Raft's sometimes won, and took 0.8 s. | Raft's is a quarter longer. | | |
| The first orders open about a hundred runs of cells, and the executing thread waited for the kernel to give each huge pages. | Another goroutine asks for them. | p99 of 294 ms in the first second, at 40,000 | 34 to 36 ms |
| On a long link TCP starts slowly. One wait of over a second halved the estimate of the leader's pace, twice. | That takes a wait past the limit in force. | 75,761 refused | none |

The followers' reading costs them those 135 ns, and 16 bytes a key. It leaves a new leader knowing what it would if it had led all along. It starts afresh under a new log id.

## Runs

Each row is one run. None had a wrong answer or an unaccounted request.

| a second | seconds | with | fault | refused | p99 to `posted` | longest |
| --- | --- | --- | --- | --- | --- | --- |
| 200,000 | 60 | the first and third cures | the leader is killed for 10 s, and later a validator for 8 | 0 | 2.14 s | 2.33 s |
| 200,000 | 26 | and the second | the leader | 0 | 2.16 s | 2.40 s |
| 200,000, three sites | 100 | and the fourth | a site with two validators and a follower is cut off for 30 s, and returns | 0.38%, all in the first 2 s | 3.42 s, counting those | 3.75 s of those served |
| 200,000, three sites | 15 | all five | none | 0 | 2.84 s | 3.00 s |
| 200,000, three sites | 25 | all five | **the leader is killed** | **4.3%** | missed | 6.10 s of those served |
| 900,000 | 32 | and a first knock, below | the leader is killed for 10 s | 0 | 2.64 s | 2.95 s |

The sites were 40, 60 and 80 ms apart. We expected refusals as the site returned, and there were none: they came at the start, on the gateway's new link.
The run with the cut was not repeated after that was cured. At 900,000 no validator was killed, and the run was too short to show whether one verifier holds that rate.

**Killing the leader over three sites still refuses.** Its followers waited 1.15 s, and comparing notes, voting and dialling took a second more. By then the gates had given up on
what they held, and the clients sent it all again at once, over links that were still in slow start. Followers now knock at a silent leader's port from a quarter of the timeout, and stand
if it refuses. That should save about 0.8 s there, but it was not run over sites, and it does nothing for a machine that vanishes.
At first they knocked once. At 900,000 that saved nothing: the election came 365 ms after the kill, and our reading is that a process of 2.6 GB keeps its port open while it dies. They now knock until the timeout.

With all of this, `chaos --seed 40419 --rate 10000 --gateways 2` passed its audit on one machine, through ten rounds that killed, froze, wiped and overloaded sequencers and posted rival chunks.
No fault of the leader alone stopped acceptance for more than 0.5 s.

Two other cures were rejected on paper. Not reading a stream while the queue is long would hide overload from its sender, with no bound on how late it is.
Counting the leader's debt against its earlier pace needs that pace, which a cold gate lacks.

## Light load

The targets at 40,000 a second were p99 of 20 ms to `accepted`, and 0.65 of the release's processor time for all nodes. The sequencers' share of the second is not met.

With no cold stall, each second's p99 after the first three was 15 to 19 ms in one run. In another it was 17 to 38 ms, which we put down to the hosts' other tenants. Before, one run of 30 s had 70 ms over all, from its first second.

A profile of the three sequencers has 18% in Go's scheduler, 11% in its monitor thread, 5% in waking threads, 6% in syncs, 13% in signatures and 12% in the rules. Sockets and HTTP/2 are most of the rest.
So most is the cost of waking up. We changed settings within one run, for 6 s each:

| gathering at a gate, and at the leader | other change | cores of three sequencers | a second's p99, ms |
| --- | --- | --- | --- |
| 4 ms, 4 ms | none, first | 3.01 | 17 to 19 |
| 4, 4 | `GOMAXPROCS` 3 | 2.76 | 16 to 18 |
| 4, 4 | `GOMAXPROCS` 2 | 2.62 | 17 to 20 |
| 4, 4 | 1 ms of timer slack on the monitor thread | 2.51 | 16 to 19 |
| 8, 8 | | 2.11 | 25 |
| 7, 1 | | 2.74 | 16 to 18 |
| 1, 7 | | 3.11 | 15 to 17 |
| 4, 4 | `GOMAXPROCS` 3, and the slack | 2.11 | 15 to 17 |
| 4, 4 | none, last | 2.39 | 15 to 16 |

The first and last rows differ by as much as most changes do. So that other run took six settings in turn, six times each: gathering of 4 and 4, 6 and 3, 7 and 2, 5 and 5, 6 and 4,
and [a preview that rests](new-leader/resting-preview.patch) while nobody reads its feed. All came to between 2.96 and 3.05 cores, and none was kept.

Gathering for 8 ms twice saves the most, and misses the 20 ms. Fewer threads and timer slack may save a tenth each. But a node that must take a burst needs its cores at once, and
setting another thread's slack takes a privilege that nodes do not have.
