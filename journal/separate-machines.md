# Distance, thin links and crowds

## The problem

Our figures came from loopback, where links are free. The plan was to run each hard case on separate machines, but we could not get
them. **Every run here is on one 32-core AMD EPYC machine,** with 7 ledger nodes, 3 sequencers, TLS and 2 s blocks. Other work kept its load
average between 30 and 280, so the waits are pessimistic. Each was run once. The only runs on separate machines are in [what-broke.md](what-broke.md#on-separate-machines).

Links are between network namespaces: `tc tbf` for a cap, and `wirefilter` for delay and loss. Rounds, sizes and stakes were read
back from the signed blocks by `go run ./journal/separate-machines/blocks CLUSTER`.

## 1. Thin links collapsed the ledger

A [reading of the protocol](independent-reading.md) said that full blocks on slow links would hand honest turns to faulty validators.
We capped what each ledger node sends at 100 Mbit/s, which carries about 35,000 a second, and offered 40,000 for 90 s.

| | posted a second | between blocks | lost rounds |
| --- | --- | --- | --- |
| before | 4,100 | 9.7 s | 4 at every height, for good |
| after, first 50 s | 14,000 | 4.7 s, and 14 s at worst | 11, at 6 heights |
| after, from 80 s on | 30,300 | 2.02 s | none |

Before, each height began with a full block, and the failed copies filled the links. That run ended with 821,156 accepted transactions still unposted.

| option | verdict |
| --- | --- |
| A smaller data lane in the genesis. | Works, but the default stays wrong. |
| Everyone shrinks when any round fails. | A faulty validator could hold all blocks small by losing its own rounds. |
| Shrink when a block is slow, even if it passes. | A slow disk or a long way would shrink blocks for nothing. |
| Start small and grow. | A validator has one turn in 14 s, so a burst would wait a minute. |
| Send hashes, or stripe the parts over the peers. | The leading sequencer sends seven copies too, so it would be the limit at once. |
| **Each validator learns from its own proposals.** | Chosen, and the only one built. A lost round quarters its size, and it grows only as far as its timings predict. |

The round also went from half a block time to a whole one, which halves the bandwidth needed. Two dead proposers in a row would then have cost 2.2 s,
so both are now skipped. The size is not saved, and a restarted validator learns it again. The lost rounds while learning come out of an honest player's slack.

## 2. Three sites

Validators are spread 3, 2 and 2, with a sequencer and a verifier at each site, and 300,000 accounts. Round trips are 40, 60 and 80 ms, and 0.2% of packets
are lost each way. The wires drop more in a burst, so the table gives the share that TCP sent again. The client is at a small site. Loads last 60 s.

| offered | TCP | sent again | served | p50, p99 to `accepted` | p99 to `posted` | longest block | leader stood down |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 10,000 | BBR | 1 to 3% | all | 0.23, 0.69 s | 4.0 s | 2.5 s | 0 |
| 10,000 | CUBIC | 0.2 to 0.5% | all, late | 0.43, 12.7 s | 36.6 s | 19.2 s | 0 |
| 10,000, a small site down | BBR | | all | 0.52, 2.7 s | 6.0 s | 3.0 s | 0 |
| the same, longer timeouts | BBR | | all | 0.57, 2.2 s | 4.7 s | 3.1 s | 0 |
| 40,000 | BBR | 7 to 15% | 99% | 1.7, 17.6 s | 23.2 s | 7.2 s | 4 |
| the same, longer timeouts | BBR | 6 to 8% | all | 0.72, 3.5 s | 8.4 s | 3.1 s | 0 |

**Raft's 350 ms was too short.** TCP takes 200 ms and a round trip to send a lost heartbeat again. A sequencer now adds ten round trips to its timeouts. The library cannot
change a leader's lease while it runs, so this is measured at the start. One long timeout for all would have slowed failover among neighbours. The evidence is weak:
nobody stood down at 10,000 with either, and the machine was less than half as busy in the last row.

**CUBIC cannot carry the blocks.** That is Linux's default, and we did not fix it in the program. An unprivileged process may pick BBR only if the machine
allows it, so the [sizing page](../docs/sizing.md#several-sites) sets it on the machine. Several connections to each peer would be the other way.

**Losing a site** was audited, with `chaos --attach` at 10,000 a second for 4 minutes and a window of 100 blocks. Each cut lasted 50 s, and took the leading sequencer with it.
All 20 promises that were exercised held.

| site cut off | what clients saw |
| --- | --- |
| two validators | Nothing was accepted for 3.3 s, or posted for 5.2 s. Then the full rate went on. Healing brought a gap of 6.0 s in word of posting. |
| three validators | No block was made, and sequencers refused after 9 s. Posting resumed 2.8 s after the heal. 7% of the run's requests ended refused. |

Ten seconds after that heal, the client heard of no posting for 8.3 s, though blocks kept their pace. We did not find out why; catching up may have filled its link.

## 3. Fifty verifiers

All 50 staked 10 bonds with no charter, and met 200 false roots, 14 of them richer. `chaos --attach` brought 5 more, and sent 1,000 a second over 100,000 accounts
for 9 minutes. That rate was what the machine could spare, so **this shows the game and not the bandwidth.** Twenty seconds into the duels, 25 verifiers were killed.

| verifiers | slowest move | most clock used, of 130 | stake |
| --- | --- | --- | --- |
| 25 left alone | 7 blocks | 16 | kept |
| 13 down for 60 s | 23 blocks | 26 | kept |
| 12 down for 330 s | | out on time | all returned when the batch was final, and locked again |

Up to 2,188 duels ran at once. All 205 false roots were removed, and each batch was final 300 blocks after its window opened. Blocks came every 2.000 s, and 2.41 s at worst, with no lost round.
The audit held all 19 promises that it exercised. To free disk, 46 verifiers were stopped three minutes after the attack was decided.

## 4. Thirty million accounts

A whole cluster of that size did not fit beside the other work, so this is one verifier: `bench replay --mix exchange --seed 5` on 5 cores.

| accounts | a second | CPU for each | peak memory |
| --- | --- | --- | --- |
| 3 million, before and after | 565,000 and 459,000 | 5.0 and 5.6 µs | 2.2 and 2.1 GB |
| 30 million | 263,000 | 8.3 µs | 19.4 GB |

Memory grows no faster than the accounts. The rate falls by 43 to 53%, where we wanted under a third. We did not profile it. Our guess is the first touch of cold pages, which one batch does not
get past, and fewer shared paths to hash. It is still above the 210,000 a second that a block may carry. Sequencers were not measured at this size.

## 5. Twenty thousand short-lived connections

Each connection sends single requests, and is made anew every 10 s with a full TLS handshake. Loads last 60 s.

| offered | generators | accounts | served | p50, p99 to `accepted` | a sequencer |
| --- | --- | --- | --- | --- | --- |
| 10,000 | 1 | 3 million | under 2%; stopped | | about 1 core |
| 2,000 | 4 | 1 million | all | 15, 107 ms | 1.0 cores, 0.7 GB |
| 10,000 | 4 | 1 million | all | 32 ms, 3.6 s | 1.4 cores, 0.7 GB |

The first row was the generator's failure. It had 20,000 file descriptors and 3 cores, and its dials outlived their calls and piled up. They now time out.
It also showed that each failed handshake wrote a line to the node's log, 9,500 in 70 s. They are now only counted. In the last row all 20,000 connect in the first 2 s, which
we take to be the tail. Rows with four generators give the worst of them.

## 6. Three transactions a second

Over 5 minutes, p99 was 15 ms to `accepted` and 1.81 s to `posted`. Each of the ten batches was claimed 2 blocks after its seal.
