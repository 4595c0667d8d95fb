# Thirty million accounts on separate machines

## The question

Does memory grow no faster than the accounts, and does the rate fall by less than a third, from 3 million to 30 million? No cluster of that size had run.
[one-state.md](one-state.md) has the changes that it took. This page has every run.

Each node had its own Zen 5 virtual machine with IFMA and 4 GB a core: 7 ledger nodes of 2 cores, and 3 sequencers, a challenger and 2 clients of 8. Links had TLS, and were
tunnels that use the machines' cores. Hosts withheld up to 4 cores at times, and about one from one sequencer in most runs. Each run was made once, on a new chain, by `quayside load --seed 5`
in two shards, and the tables give the worse shard. All the finished runs ended with no violation and nothing unaccounted. Memory is each role's peak; a ledger node took 0.4 to 0.8 GB at either size.
Runs at d038d43 and later shared one set of machines.

## Twenty thousand connections

40,000 a second, with `--single --connections 10000 --lifetime 10s` in each shard: 2,000 handshakes a second.

| accounts | commit | minutes | served | p50, p99 to `accepted` | p99 to `posted` | sequencer, GB | verifier, GB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 30 million | 5a5786c | stopped | **about 31,000 a second:** both shards were on one machine, and filled it | | | 11.7 | 8.6 |
| 30 million | 2db4e31 | 4 | all | 19 ms, 1.07 s | 2.49 s | 11.8 | 8.9 |
| 3 million | 2db4e31 | 12 | all, but **the leader fell** as they connected | 15 ms, 2.54 s | 3.81 s | 1.7 | 2.2 |
| 3 million | d038d43 | 3 | all | 21 ms, 1.39 s | 2.52 s | 1.6 | 2.0 |
| 30 million | bf379b9 | 4 | all | 15 ms, 0.68 s | 2.27 s | 9.0 | 8.6 |
| 3 million | bf379b9 | 4 | all | 22 ms, 0.38 s | 2.31 s | 1.6 | 1.9 |

Ten times the accounts took 5.5 and 4.4 times the memory. A sequencer used about 2.5 cores at either size. The slowest requests, of 3 to 5 s in the last three rows, are those of the first seconds, when all connect at once.
In the third row, benchmarks shared the verifier's machine. It is the only run that passed a whole window. At 30 million none did, so the final state's differences had not reached their full size.

## The rate

Over streams. The default caps allow about 205,000 a second, and raised ones about 600,000.

| accounts | caps | commit | offered, and for | served | p99 to `accepted`, `posted` | sequencer, GB | verifier, GB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 30 million | default | 2db4e31 | 200,000, 4 min | all | 0.15, 2.92 s | 11.7 | 10.2 |
| 3 million | default | d038d43 | 204,000, 5 min | all | 0.03, 2.78 s | 1.6 | 2.5 |
| 30 million | default | bf379b9 | 204,000, 5 min | all | 0.55, 3.01 s | 9.1 | 9.8 |
| 3 million | raised | bf379b9 | 600,000, 90 s | 596,500; the rest refused | 0.56, 5.20 s | 2.4 | 2.9 |
| 30 million | raised | bf379b9 | 600,000, 90 s | 492,900; the rest refused; one block took 5.6 s | | 9.8 | 10.3 |
| 30 million | raised | bf379b9 | 400,000, 150 s | all | 0.05, 3.51 s | 9.4 | 10.3 |

With the default caps the rate does not fall. With raised ones it fell by 17%, but the smaller cluster was at its cap again, so the machines' own ratio may be worse. The leader's host also withheld
0.9 cores in the larger run, and 0.35 in the smaller.

## Replay alone

`bench replay --mix exchange --txs 2400000 --seed 5` at bf379b9, in thousands a second. Each row is one 8-core machine.

| build | 3 million | 30 million | fall | peak memory | the release at 3 million, in between |
| --- | --- | --- | --- | --- | --- |
| now | 658; 730; 849 | 475 | **36%** | 1.3 and 7.3 GB | 670 |
| now | 625; 651 | 518 | 19% | the same | 702 |
| now | 684; 926; 761 | 647 | 18% | the same | 767 |
| now, `--mix transfers` | 1,465; 1,496 | 854 | **42%** | 1.2 and 7.2 GB | 2,240; 2,562 |
| the release | 971; 1,032; 756 | 921 | none | 2.8 and 20.8 GB | |

Just before, on a faster machine, the exchange mix fell by 35 to 40% in four runs. So replay alone does not reliably stay within a third. The release's fall
ran from none to 49% on these machines, so we cannot say that it is better now. We bought memory, and not speed.

## Under faults

30 million accounts at 40,000 a second for 6 minutes, at d038d43. All was served, with p99 of 27 ms to `accepted` and 2.20 s to `posted`. The checks were the load's own, and not the full audit.

| fault | result |
| --- | --- |
| `liar last-step --count 50` | all beaten in 64 s. Three quarters of the moves took 4 or 5 blocks. The verifier took 16.3 GB, and the liar 21 |
| the leader killed for 30 s | a new one led in 0.5 s, and the slowest request took 0.56 s |
| the verifier killed for 10 s | it replayed again 5.5 s after its start, and was current at 8.5 s |

From an empty disk, sequencers and the verifier were ready 30 to 60 s after the ledger.

## Reads

`BenchmarkServing` on a 32-core Zen 3 machine, in turn. The release had a p99 of 171, 27 and 21 ms, and 82f7199 had 24, 13 and 42. The host withheld 25, 2 and 2 s of
processor time from the first three, and 12, 1 and 9 s from the others. So the goal of 20 ms was met once, in the quietest run. Slow reads recur about once a second, which we take to be collections, and have not shown.
