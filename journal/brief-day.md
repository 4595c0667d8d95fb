# The target day, each node on its own machine

## The problem

The long runs, the highest rates and the crowd of verifiers had all been on one machine, where nodes share cores and a disk, and links are free.
We did not know whether those figures were the product's or the machine's. The sizing page was arithmetic.

Every run here is on separate virtual machines (AMD EPYC Zen 5 with IFMA, 4 GB a core), with TLS, 2 s blocks and 3 million accounts. Links are tunnels
that use the machines' own cores. The hosts were shared, and at times took three of a machine's eight cores. Parameters are the defaults unless a row says otherwise.

| cluster | 7 ledger nodes | 3 sequencers | verifiers | clients |
| --- | --- | --- | --- | --- |
| large | 4 cores | 8 cores | two, of 8 cores | two, of 8 cores |
| small | 2 cores | 4 cores | 3 or 50, of 2 cores | 8 cores and 4 |

Chains were founded with `quayside init`, and each home was copied to its machine. Those had no running systemd and no SSH, so nodes were started by hand.
The guide's shell procedures have still not run on real machines.

## 1. The day

40,000 a second for 20 minutes, by the commands in [load.md](../docs/evaluators/load.md#on-separate-machines). 200 false roots meet batch 8, and 50 of them outbid the verifiers.
The operator's key backs an invented withdrawal in batch 16, and `chaos` adds a few liars of its own. A ledger node is killed at 4.5 minutes and the leading sequencer
at 8.5. Both stay dead until the load has ended.

| commit, cluster | refused | p99 to `accepted` | p99, slowest to `posted` | no acceptance for | false roots removed | slowest honest move | audit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| bb7b518, large | none | 31 ms | 2.31, 2.55 s | 0.9 s | 207, each in 300 blocks | 5 blocks | 18 promises held, 3 not exercised |
| bf379b9, small | none | 27 ms | 2.19, 4.57 s | 1.0 s | 207, each in 300 blocks | 5 blocks | 22 held, 3 not exercised |

Nothing gave way. Each turn of the dead validator cost a round, and blocks still came every 2.000 s. In the second run it died just before its turn, and that one block took 4.3 s. In the first we added a third challenger with 2 cores and 8 GB,
to see whether fifty such would do. It used half a core and 4.1 GB, and its slowest move took 4 blocks.

## 2. The ceiling

Two machines sent the load, in two to six processes, and neither was more than two thirds busy.

| commit | caps | offered, for | refused | p99 to `accepted` | p99 to `posted` | verifiers behind |
| --- | --- | --- | --- | --- | --- | --- |
| bb7b518 | default | 200,000, 2 min | none | 24 ms | 2.59 s | 1 block |
| bbc577f | default | 209,000, 5 min | 0.5%, from 220 s on | 234 ms | 5.76 s | 1 |
| bf379b9 | default | **205,000, 5 min** | none | 20 ms | 2.54 s | 1 |
| bbc577f | raised | 400,000, 2 min | 0.08% | 429 ms | 3.57 s | 2 |
| 2724724 | raised | 400,000, 5 min | none | 195 ms | 3.28 s | 2 |
| 82f7199 | raised | 540,000, 90 s | 0.5% | 730 ms | 4.39 s | 3, and p99 of 9.4 s to an outcome |
| 82f7199 | raised | 500,000, 5 min | 0.1% | 512 ms | 4.45 s | 2 |
| bf379b9 | raised | **450,000, 5 min** | none | 192 ms | 3.43 s | 2 |

**With the defaults the limit is the cap on signatures.** We expected 210,000, and blocks carried 411,000 and not 420,000: they take whole chunks, of about 12,000.
Splitting the last chunk would gain 2%, and we left it. At the cap the leader used 1.9 to 2.1 cores of 8, a verifier 1.8 to 2.4 and a ledger node 0.25 of 4.

**With the caps raised, it is the leader's thread that runs the rules.** The profile had it 54% busy at 400,000 and 73% at 540,000, so a slow
spell makes a queue. The refusals at 540,000 came while that profile was being taken, and those at 500,000 while the host took two of the leader's cores. Those at 400,000 came from a leader whose host took most of a core: it fell two blocks
behind, and handed the lead to a peer. The verifiers are next, with 4.4 cores in use. These runs also shortened the window to 100 or 60 blocks, to fit the verifiers' 24 GB disks.
The defaults stay, because they are what keeps a hostile operator's blocks replayable.

## 3. The waits of 200 to 450 ms

On one machine, from 120,000 a second up, the slowest acceptances took that long, and [we guessed at checkpoints](cluster-speed.md). The load now names its ten slowest seconds,
and we laid those beside each machine's counters. Then we put nodes back together, at 120,000 a second for 100 s.

| sharing one 8-core machine | p99, p99.9, slowest | the slowest seconds | slowest sync |
| --- | --- | --- | --- |
| nothing, and at 200,000 a second | 23, 66, 125 ms | not recorded | |
| three sequencers | 71, 211, 327 ms | all in the first 14 | under 32 ms |
| those and seven ledger nodes | 57, 91, 153 ms | five in the first 10; the two worst at checkpoints | under 64 ms |
| the same, on tmpfs | 76, 131, 177 ms | seven in the first 12 | under 4 ms |

So it is not the disk, and checkpoints are a small part. We found three causes.

- **The first seconds.** A sequencer's memory doubles in the first 15 s of a load, and we take the cost to be the first touch of those pages. The old runs lasted 20 to 50 s, so that was their tail.
- **A leader that is short of cores.** The only waits over 220 ms in five minutes at 400,000 were in six seconds when its host took two to three of its cores. Checkpoints came every 10 s all through that run.
- **A full backlog.** At 209,000 the slowest waits, of 280 to 320 ms, all came once it had filled. A refused sender pauses for up to 200 ms.

We changed nothing. With a machine for each node, the slowest of 61 million at 205,000 a second took 93 ms.

## 4. Fifty verifiers

The small cluster, with no charters, at 40,000 a second for 13 minutes. All 50 stake, and meet 200 false roots, 14 of them richer. Twenty seconds in, with 32 duels each, 25 are killed.
Once the load has been checked, 47 are switched off for good, and the run goes on to finality.

| commit | blocks: mean, worst | p99 to `posted` | 206 false roots removed in | lost money | audit | the run |
| --- | --- | --- | --- | --- | --- | --- |
| a7b01ad | 2.000, 2.21 s | 2.27 s | 300 blocks | none | 23 promises held | **failed** |
| 2724724, same seed | 2.000, 2.13 s | 2.25 s | 322 blocks, of 562 allowed | none | 23 held | passed |

No round was lost. Up to 2,187 duels ran at once. Each ledger node sent 107 to 171 Mbit/s on under a fifth of a core, and a verifier used 0.5 to 0.7 cores and up to 3.1 GB.

| verifiers | slowest move | most clock used, of 130 | stake |
| --- | --- | --- | --- |
| 25 left alone | 5 blocks | 10 | kept |
| 13 down for 60 s | 32 blocks | 35 | kept |
| 12 down for 330 s | | out on time | returned, and locked again |

**The first run failed in the client.** It waited two minutes to read that withdrawals were paid, with three sound verifiers up. A read asked one more node every half second, and one that
ran out of time left the next to start at the same place. So a caller with a short deadline asked the same few dead machines for ever. On one machine a dead node refuses at once, which hid it.
A slow read now doubles the nodes that it asks, and one that times out moves the start on. Asking all at once would have been simpler, but multiplies every read by fifty whenever one node is slow.

## Smaller things that real machines showed

| what | now |
| --- | --- |
| With one ledger node not yet started, `status` blamed a slow disk or link. | It names the node that the first block waits for. |
| `load` reported a gap of 492 s between blocks. It was still reading old ones, and the first bears the time of the genesis. | It catches up before it begins. |
| With over 32 challengers, the lowest always raise `low_cover`, so `status --wait` never ends. | The alert is true, and the guide says to run the rest as watchers. |
| Five of seven readers chose one ledger node, which sent 410 Mbit/s while others sent 60. | Left to chance, and the sizing page says so. Fifty spread evenly. |

## Five minutes on edition 2

On edf1d2b, once the rules ran on one core and eras were in. The whole cluster and its load had 9 and then 13 cores of one machine, whose other cores ran tests.

    quayside bench cluster --accounts 3000000 --rate 40000 --duration 5m --faults --false-roots 200 --verifiers 1 --seed 437140841

All 12 million were posted, and none was refused. The p99 wait was 51 ms to `accepted` and 2.27 s to `posted`. Two leading sequencers, a validator and the only verifier were each killed for 30 s.
All 200 false roots were removed by block 300 of their window. The audit held 22 promises and did not exercise 4. This is one run.

## Twenty minutes at the default caps

On 4a2e9bb, with seed 3912302218, on 16 cores of the machine that ran [the drill](million.md#the-default-caps-for-the-release). [Performance](../docs/evaluators/performance.md#tidewells-load-under-attack) has the result.
Until then the manual gave [release 0.2.0's run](final-runs.md#the-days), at `110k` on Zen 3, which had 19 kills and the same p99.
