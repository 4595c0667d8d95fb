# The figures of b792e2f

These are that release's, for comparison; several have not been taken again. [Performance](../docs/evaluators/performance.md) has today's.

Measured speed, with the command for each figure. [Load](../docs/evaluators/load.md) explains the method: arrivals follow a fixed schedule, a wait runs from when a
request was due, and every answer is checked. Unless a row says otherwise there are 7 ledger nodes, 3 sequencers, 3 million accounts, 2 s blocks, skewed
traffic that is mostly orders and cancels, and one signature for each operation. A cell with several figures has one for each run.
Commands follow `quayside`. A figure marked † is from a build shortly before this one; the linked journal entries name each commit and list every run.

| hardware | what it is |
| --- | --- |
| separate | a virtual machine for each node and load generator, with 2 to 8 AMD EPYC Zen 5 cores and 4 GB a core, over TLS. Links were tunnels that used those cores |
| Zen 5 | one such virtual machine of 8 or 32 cores, with AVX-512 IFMA |
| Zen 3 | a 32-core AMD EPYC virtual machine that ran nothing else, with AVX2 and no IFMA |

All their hosts had other tenants, and at times withheld several cores.

## On separate machines

No run in this table had a refusal, an unaccounted request or a violation. [Sizing](../docs/operators/sizing.md) has what each role used.

| case | command | operations a second | p99 to `accepted` | p99 to `posted` |
| --- | --- | --- | --- | --- |
| [20 minutes of faults and attack](brief-day.md) | `chaos --attach --rate 40000 --duration 20m` | 40,000 | 27 ms | 2.19 s |
| the ceiling | two of `load --rate 102500 --shards 2 --duration 5m` | 204,995 | 20 ms | 2.54 s |
| the same with raised caps | six of `load --rate 75000 --shards 6 --duration 5m` | 449,982 | 192 ms | 3.43 s |
| 50 verifiers † | `chaos --attach --rate 40000` | 40,000 | | 2.25 s |
| [three sites](separate-machines.md) † | `load --rate 40000 --duration 5m` | 40,000 | 0.69 s | 3.10 s |
| 20,000 connections, each renewed every 10 s | two of `load --rate 20000 --shards 2 --single --connections 10000 --lifetime 10s --duration 4m` | 40,000 | 0.38 s | 2.31 s |
| the same with [30 million accounts](thirty-million.md) | | 40,000 | 0.68 s | 2.27 s |
| 30 million accounts at the ceiling | two of `load --rate 102000 --shards 2 --duration 5m` | 204,000 | 0.55 s | 3.01 s |

- **Faults and attack** were 200 false roots, a wrong root from the operator, a dead sequencer leader and a dead ledger node. Every false root was removed, and the audit passed.
  The journal has [power loss, partitions and wiped disks](what-broke.md#the-closing-check).
- **The ceiling** is the [cap on a block's signatures](../docs/watchers/drill.md#attacks), with the leader on 1.9 of its 8 cores. Raising it gives up the defence against
  a hostile operator's slow blocks. The limit is then the leader's one thread that runs the rules; at 500,000 a second †, 0.1% were refused.
- **All 50 verifiers** staked and met 200 false roots, and 25 were killed in their duels. The batch was decided in 322 blocks, nobody lost money, and the longest block took 2.13 s.
- **The sites** were 40, 60 and 80 ms apart, with 0.2% loss and 1,500-byte packets. With a site of two validators cut off for 50 s, all was served, and p99 to `posted`
  was 5.5, 5.7 and **7.4 s**. Without the site of three the ledger halts, and makes a block about 1 s after the heal. The audits passed.
- **At 30 million accounts** a sequencer took 9.0 GB and a verifier 8.6, against 1.6 and 1.9 at 3 million. With raised caps and 600,000 a second offered for 90 s,
  it served 492,900 against 596,500. No run at that size lasted a whole window.
- **Overload** †, with one validator: of 1,000,000 a second offered, 208,300 were served and the rest refused.

## Disputes

`bench dispute --full-blocks`, with [these flags](../docs/evaluators/liars.md) and one verifier, on Zen 5. Every false root was removed, no honest stake was lost, and the money added up.
A clock has 130 blocks. The [journal](dispute-cluster.md) has the other cases, and [a starved verifier](dispute-starved.md).

| attack | block time | blocks to decide | slowest answer, blocks | most clock used |
| --- | --- | --- | --- | --- |
| 200 false roots, against 1.2 million transactions at 40,000 a second | 2 s | 300 | 1 | 20 |
| 2,000 | 0.3 s | 300; 300 | 1; 3 | 27; 27 |
| 20,000 | 0.4 s | 544; 551 | 1; 1 | 36; 35 |
| 1,000 richer liars, against a charter | 0.3 s | 300 | 1 | 32 |
| 511 duels in 20 full batches, two censors and a restart; the verifier alone on 8 cores, in 3.3 GB | 2 s | 366 | 2, and 15 after the restart | 43 |
| the same with an ambush, and the whole cluster on 8 cores | 2 s | 448 | 4, and 10 after the restart | 34 |

## On one machine

`bench cluster --rate R --duration 30s` on Zen 3, in turn with the [baseline](baseline.md). The host withheld processor time in the first two pairs.
The benchmark runs verifiers under `nice` and the baseline's did not, which accounts for much of the difference at 40,000.

| `--rate` | figure | baseline | now |
| --- | --- | --- | --- |
| 40,000 | p99 to `accepted`, ms | 383; 54; 62 | 20.4; 19.9; 19.2 |
| 40,000 | p99 to `posted`, s | 2.39; 2.15; 2.16 | 2.16; 2.17; 2.16 |
| 200,000 | operations a second | 146,704; 156,470; 181,884 | 199,847; 199,842; 199,946 |
| 200,000 | refusals | 1,343,809; 960,064; 293,335 | none |
| 200,000 | p99 to `posted`, s | over 1% never served | 2.57; 2.53; 2.52 |
| 200,000 | largest node, GB | 3.8; 3.6; 3.8 | 2.5; 2.3; 2.4 |

**[An hour](an-hour.md)** † of `load --rate 40000`, with the whole cluster on 8 Zen 5 cores, had no refusal and p99 to `posted` of 2.19 s. From minutes 10-20 to 50-60,
a ledger node's memory rose by 4% or less, a sequencer's by 2% and a verifier's by 3% or less, as the load added accounts and assets.

**Three a second** for 5 minutes had p99 to `posted` of 1.83 s. Each root was claimed 2 blocks after its seal, as at 40,000.

## Replay

`taskset -c 0-7 quayside bench replay --txs 2400000`, from posted bytes to the root, in thousands a second. Baseline and present were run in turn.

| machine, 8 cores | `--mix` | baseline | now |
| --- | --- | --- | --- |
| Zen 3 | `transfers` | 485; 493; 537 | 1,227; 990; 1,435 |
| Zen 3 | `exchange` | 482; 519; 494 | 706; 601; 810 |
| Zen 5 | `transfers` | 627; 598; 559 | 1,366; 1,106; 1,215 |
| Zen 5 | `exchange` | 434; 404; 391 | 710; 725; 649 |

| what | command | machine | result |
| --- | --- | --- | --- |
| two cores | `bench replay --txs 600000` | Zen 3 | 370,000; 368,000; 382,000 transfers a second |
| a hostile operator's full 2 s blocks, 8 cores | `bench replay --attack ...` | Zen 3 | means of 0.97 to 1.52 s over five attacks, and 1.27 to **2.03 s** with `--no-vector` |
| go-ethereum 1.17.10, in turn on the same 8 cores † | `bench/gethpeer/compare.sh 0-7` | Zen 3 | 27,300; 25,700; 28,300 transfers a second, against 1,002,000; 1,211,000; 1,219,000: 37, 47 and 43 times |
| the same, with the test suite on the other 24 cores | the same | Zen 5 | 21,800; 21,500; 21,300, against 1,040,000; 921,000; 934,000: 48, 43 and 44 times |

go-ethereum runs a general machine, and Quayside a fixed set of rules.

## Clients and reads

The rows marked ‡ are of release 0.1.0, on a 32-core Zen 5 that was busy with other work unless they say Zen 3.

| what | command | result |
| --- | --- | --- |
| 20,000 account reads a second, beside 40,000 operations and 100 feeds, on 8 Zen 3 cores † | `go test ./internal/node/verifier -run - -bench Serving -benchtime 1x -cpus 0-7` | p99 24; 13; 42 ms |
| 16 operations to a signature, on Zen 3 ‡ | `bench cluster --rate 250000 --ops-per-tx 16 --duration 30s` | 249,940 a second, p99 2.17 s to `posted` |
| `quayside pay`, 500,000 rows ‡ | `go test ./e2e/jobs -full -run Jobs` | 5.9; 22.0; 7.3 s |
| a devnet from 3 million opening balances ‡ | the same | 14.6; 24.5; 18.7 s |
| a provisional fill ‡ | the same | median 4.5 ms |
| the TypeScript client, one process ‡ | `npm run bench -w sdk/typescript` | 6,700 to 16,700 a second in five runs, and 3,100 at a load average of 215 |

## Short of the targets

| target | where it is missed | cause |
| --- | --- | --- |
| p99 of 6 s to `posted` | while a small site is being lost | validators that have just gone still count as heard, so their two turns time out |
| a move answered within 3 blocks | just after a restart, on shared cores, and at 30 million accounts | the state for witnesses must be loaded first, and a round of 511 moves takes most of 8 cores. The clock's slack covers it |
| replay 50 times go-ethereum's, and 1.5 million transfers a second | with and without IFMA | signatures without IFMA. With it, writes to the [one copy of the state](one-state.md), which made transfers 15 to 40% slower than in 0.1.0 |
| 1,000,000 exchange operations a second replayed | everywhere | one thread executes all markets |
| a fall of under a third at 30 million accounts | `bench replay` alone, which falls by 18 to 42% | probably cache misses on the executing thread |
| 500,000 exchange operations a second, 16 to a signature | with the default caps | the cap on work |
| p99 of 20 ms to `accepted`, and for reads | about half the runs | not traced; the worse runs are mostly those in which the host withheld cores |
