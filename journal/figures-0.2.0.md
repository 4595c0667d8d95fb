# What release 0.2.0 measured

These stood in its manual. Its fastest runs had caps of 2,300,000 signatures, 12,500,000 gas and 112 MiB, at which an 8-core verifier fails the drill. [Final runs](final-runs.md) lists every run. Its verifiers put off their surveys when busy, and its rules ran on several cores by guessing.

## What each role uses

These are means over [release 0.2.0's runs on separate machines](#on-separate-machines), which had
[raised caps](../docs/operators/sizing.md#above-the-default-caps), read from each machine's counters every 2 s. Memory is the peak. The processors are AMD Zen 5 with
AVX-512 IFMA; others spend more on signatures. [The journal](light-load.md) has the cores at 40,000 a second.

| role | a second | cores | memory, GB | in, Mbit/s | out, Mbit/s |
| --- | --- | --- | --- | --- | --- |
| ledger | 400,000 | 0.3 | 0.8 | 140 | 120 |
| | 1,000,000 | 0.6 | 0.6 | 350 | 300 to 370 |
| sequencer, with no gateways | 400,000 | 1.2 to 2.8 | 2.7 | 140 to 430 | 430 to 780 |
| leading sequencer | 1,000,000 | 4.4 to 4.8 | 2.9 | 1,240 | 1,500 |
| other sequencer | 1,000,000 | 3.0 to 3.6 | 2.7 | 390 | 680 to 1,300 |
| one of four gateways | 1,000,000 | 1.9 | 0.6 | 190 | 350 |
| verifier | 400,000 | 2.7 to 3.4 | 5.0 | 140 | |
| | 1,000,000 | 4.5 to 6.9 | 5.5 | 350 | |

A verifier also sends what its clients read. One feed of all outcomes with their ids is 41 bytes a transaction.

## The data path

Seven validators, three feeders and the readers shared one 8-core Zen 5 virtual machine and its disk, with 2 s blocks of 32 chunks:

```sh
go test ./internal/node/validator -run xx -bench References -benchtime 10x
```

| MB a block | mean time to decide | slowest chunk, from cut to posted | cores of a validator | its memory |
| --- | --- | --- | --- | --- |
| 2 | 0.058 s | 2.04 s | 0.12 | 76 MB |
| 38 | 0.069 s | 2.09 s | 0.18 | 420 MB |
| 85 | 0.079 s | 2.12 s | 0.34 | 770 MB |
| 100 | 0.087 s | 2.13 s | 0.35 | 720 MB |

No validator fetched a byte from a peer, and no block took a second round.

## On separate machines

Each row is one run of `load --shards 2`, with four gateways and those raised caps. Each of four verifiers replayed everything.
No run had a wrong answer or an unaccounted request. [Above](#what-each-role-uses) is what each role used.

| case | offered, and for how long | posted and replayed a second | refused | p99 to `accepted` | p99 to `posted` |
| --- | --- | --- | --- | --- | --- |
| no faults | 1,000,000 for 5 minutes | 998,820 | 0.10% | 357 ms | 2.94 s |
| the same, with other machines as sequencers | 1,000,000 for 5 minutes | 989,935 | 0.92% | 762 ms | 3.38 s |
| **kills and liars** | 1,000,000 for 5 minutes | **991,760** | 0.81% | 978 ms | **3.76 s** |
| kills, liars and a flood | 900,000 for 5 minutes | 897,139 | 0.31% | 488 ms | 2.78 s |
| the same | 1,000,000 for 5 minutes | 940,547 | 5.9% | missed | missed |
| `--ops-per-tx 16` | 1,000,000 for 60 s | 999,622 | none | 40 ms | 2.15 s |
| `--skew hot`, with three shards | 800,000 for 60 s | 676,017 | 12% | missed | missed |
| no faults | 200,000 for 60 s | 199,933 | none | 33 ms | 2.13 s |

- **Kills** were of the leader, a validator and a verifier, in turn, for 15 s each. No verifier braked. **Liars** backed 200 false roots against a batch of over 13 million transactions, and duelled in four styles. All were removed as the window closed.
- **With kills and liars at a million,** the median wait was 1.60 s, and the longest of a request that was served 4.16 s. Nearly all the refusals came in 37 s, which began 10 s after the old leader returned.
- **At 900,000** the median wait was 1.42 s, and no request that was served waited over 3.4 s. The kills cost no refusal. The liars' machine ran out of disk after 40 s of duels, and all their roots were removed.
- **The flood** was 100,000 connections from `bench flood`, over 40 s. It drove clients off a gateway, and at a million the other three could not take them.
- **The hot account** sends 320,000 a second on one stream, and all the refusals were in its shard. The other shards had p99 of 2.27 s.
- **A million has no slack on 8 cores.** The leader uses six, and refuses while its host is busy.

![The rate and the wait through three kills and an attack](attack.svg)

## A day under attack

These are `chaos --attach`, with no gateways, so the audit judged every request. The operator backed an invented withdrawal, and 200 stalling liars each backed a false root.
Strangers flooded every node for a minute, and the leader, a validator and a verifier each lost power. All 201 false roots were removed. Sequencers and verifiers had 6 cores, and ledger nodes 2.

| offered, and for how long | refused | p99 to `accepted` | p99 to `posted` | the audit |
| --- | --- | --- | --- | --- |
| 40,000 for 20 minutes | none | 26 ms | 2.15 s, and 3.05 s at most | 24 promises held, and none broken |
| 400,000 for 12 minutes, which filled the audit's disk | 0.11% | 316 ms | 2.41 s | 25 held, and none broken |

## Growth

Each row offers release 0.2.0 more than it can take, for 45 to 60 s, and gives what was posted and replayed. Refusing has a cost, so a cluster can serve more than this when it is not overloaded.

| cores of a sequencer | gateways of 4 cores | offered | served a second | the limit |
| --- | --- | --- | --- | --- |
| 2 | 0 | 300,000 | 185,000 | the sequencers' cores |
| 4 | 0 | 550,000 | 455,000 | the same; offered 350,000 later, they served only 338,000 |
| 8 | 0 | 1,000,000 | 875,000 | the same |
| 8 | 1 | 600,000 | 209,000 | the gateway, since clients try it first |
| 8 | 2 | 900,000 | 444,000 | the gateways |
| 8 | 4 | 1,140,000 | 900,000 | the leader, and a gateway that took another's clients |

Gateways now [pass on](../docs/operators/gateways.md#clients) what they cannot take. Eight have not been tried.

![The cluster's rate against a sequencer's cores, and replay's against a verifier's](cores.svg)

## Replay

`bench replay`, from posted bytes to the root, in thousands a second, for two earlier releases in turn. **Release 0.3.0 [runs the rules on one core](../docs/contributors/execution.md#speed), and reached about 800,000 on 32.** A run lasts only a few seconds. The gain is mostly from using more cores: processor time for a transaction is within a fifth of what it was.

| flags | machine | b792e2f | 0.2.0 | ratio of medians |
| --- | --- | --- | --- | --- |
| `--mix exchange --txs 3600000` | Zen 5 | 533; 621; 740 | 1,534; 1,917; 2,007 | 3.1 |
| the same | Zen 3, 8 cores | 753; 639; 702 | 1,192; 1,159; 1,359 | 1.7 |
| the same | Zen 3, 16 cores | 709; 669; 720 | 1,960; 1,987; 2,006 | 2.8 |
| the same | Zen 3, 32 cores | 545; 617; 638 | 2,466; 1,921; 2,395 | 3.9 |
| `--mix transfers --txs 2400000` | Zen 3, 32 cores | 1,237; 1,098; 1,213 | 3,487; 3,216; 3,427 | 2.8 |

In turn on Zen 5, as `bench/gethpeer/compare.sh` does, go-ethereum replayed 19,900, 22,400 and 27,200 transfers a second, and Quayside 0.2.0 1,945,000, 1,940,000 and 2,168,000. That is **80 to 98 times.**
On a quieter host, with somewhat older code, it was 59 to 74 times. go-ethereum had 1 million accounts, to fit in memory. It runs a general machine, and Quayside a fixed set of rules.

At 30 million accounts the exchange mix replays at 63, 82 and 88% of its speed at 3 million, and transfers at 86 and 89%.
