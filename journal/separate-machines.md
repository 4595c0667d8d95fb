# Distance, thin links and crowds

## The problem

Our first figures came from loopback, where links are free. These are the hard cases, each with 7 ledger nodes, 3 sequencers, TLS and 2 s blocks.

Section 2 ran on separate machines. **The other sections ran on one 32-core AMD EPYC machine,** before we had more. Other work kept its load average between
30 and 280, so their waits are pessimistic, and each was run once. Their links are between network namespaces: `tc tbf` for a cap, and `wirefilter` for delay and
loss. Rounds, sizes and stakes were read back from the signed blocks by `go run ./journal/separate-machines/blocks CLUSTER`.
Later runs of some of those cases are in [the figures](../docs/evaluators/performance.md).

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

Validators are spread 3, 2 and 2 over sites A, B and C, with a sequencer and a verifier at each. Round trips are 80 ms from A to B, 40 from A to C and 60 from B to C,
and 0.2% of packets are lost each way. The client is at B, and sends to all three sequencers. We wanted 40,000 a second over 3 million accounts, with p99 to `posted` within 6 s.

Each node has a virtual machine of its own (AMD EPYC Zen 5): 3 cores for a ledger node, 6 for a sequencer, 4 for a verifier and 8 for the client. Links are tunnels that use those
cores, and the hosts at times took over a core from a machine. The tunnels carry packets of 60,000 bytes, so we set routes between sites to an MTU of 1,500.
The machines' default is set to CUBIC, as on most Linux systems. Rows say where either differs. The builds printed a line as each block was proposed, whole, decided and read.

### The first miss was partly the emulator's

In namespaces on one machine, with 300,000 accounts and 60 s loads, we had found this:

| offered | TCP | sent again | served | p50, p99 to `accepted` | p99 to `posted` | longest block | leader stood down |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 10,000 | BBR | 1 to 3% | all | 0.23, 0.69 s | 4.0 s | 2.5 s | 0 |
| 10,000 | CUBIC | 0.2 to 0.5% | all, late | 0.43, 12.7 s | 36.6 s | 19.2 s | 0 |
| 10,000, a small site down | BBR | | all | 0.52, 2.7 s | 6.0 s | 3.0 s | 0 |
| the same, longer timeouts | BBR | | all | 0.57, 2.2 s | 4.7 s | 3.1 s | 0 |
| 40,000 | BBR | 7 to 15% | 99% | 1.7, 17.6 s | 23.2 s | 7.2 s | 4 |
| the same, longer timeouts | BBR | 6 to 8% | all | 0.72, 3.5 s | 8.4 s | 3.1 s | 0 |

Raft's 350 ms was too short, since TCP takes 200 ms and a round trip to send a lost heartbeat again. A sequencer now adds ten round trips to its timeouts, measured at its start.
An audit at 10,000 a second passed with each site cut for 50 s. But ten seconds after one heal the client heard of no posting for 8.3 s, and we did not know why.

On separate machines TCP sent about 0.25% again, and not 8%. The same release then met the target with BBR, and could not even start with CUBIC.

| release, `load --rate 40000 --duration 60s` | p50, p99 to `accepted` | p50, p99 to `posted` |
| --- | --- | --- |
| machines set to BBR | 0.26, 0.60 s | 2.07, 3.48 s |
| CUBIC | no load ran: after 5 minutes a verifier was still fetching the 129 MB of opening balances | |

In the first row, the median transaction spent 0.26 s being accepted, about 1.1 s reaching a proposer and waiting for its block, 0.34 s in consensus, 0.13 s
on the way to the leader, and the rest on the way to the client. The second is an estimate. So there were no seconds to find in the design, only in TCP.

### Getting the bytes across

`go run ./journal/separate-machines/bursts` sends a block's 3.5 MB from A to B every 2 s, 15 times, and waits for an answer.

| TCP | connections | median | slowest |
| --- | --- | --- | --- |
| CUBIC | 1 | 6.55 s | 9.38 s |
| CUBIC | 4 | 2.41 s | 3.18 s |
| CUBIC | 16 | 1.05 s | 1.40 s |
| CUBIC | 64 | 0.42 s | 0.73 s |
| BBR | 1 | 0.25 s | 1.07 s, the first |

| option | verdict |
| --- | --- |
| Tell users to set BBR on the machine. | What we had. The default stays wrong. |
| **Each socket asks for BBR.** | Chosen. We had thought that this needs the machine's leave. But Linux marks BBR as open to all once its module is loaded, and our units now have systemd load it. |
| Stripe over many connections. | Needs no module, but takes 64 to a peer to come near. Raft, the relay, CometBFT and HTTP would each need it, with a way to talk to older nodes. Only timed, above. |
| Propose hashes of chunks that peers have, or send each site one copy. | Not built. It saves at most 0.25 s of a block, and under CUBIC the chunks themselves are three times what a connection carries. A hostile operator could also withhold chunks, and undo what section 1 learns. |
| QUIC, with a controller of our own. | Not built. It would replace every transport. |
| Wider HTTP/2 windows. | Not tried. 1 MiB at 80 ms is 100 Mbit/s, and a wider one lets each stranger's connection hold more memory. |

A host that has not loaded the module, and starts nodes without our units, still gets CUBIC. The machines here have BBR built in, so the units' line was not tried on one that lacks it.
Large packets hide all of this: with 60,000 bytes and BBR refused, one run had p99 of 0.38 s to `accepted` and 2.89 s to `posted`.

### What a lost site showed

Each cut lasts 50 s, under the full load.

- **Readers crossed sites.** All drifted to A, whose three validators decide first. A reader now times the status calls that it makes anyway, and keeps to a near node.
  A download fell from 85 to 175 ms to about 25. A near node that holds blocks back is left for 30 blocks.
- **Validators that came back proposed empty blocks.** This is probably the old gap of 8.3 s: we saw two such blocks in a row after a heal. A proposer that lacks one chunk can use none after it, and there were three causes.
  - Its queue at the sequencer held up to 64 MiB of chunks that were long in blocks, and a failed request was dropped. Failed ones now go again, for two block times.
  - Each empty block made the sequencer send its whole backlog again, which kept the far validators behind: five blocks in twelve were nearly empty. A chunk that a node or a block has is now left out.
  - During a halt those repeats filled the queues, and what did not fit left holes. A chunk is now queued once. The backlog of a halt now drains in about 15 s, where it had taken 30.
- **Catching up took 1.6 Gbit/s.** The node fetched its blocks, and CometBFT's gossip sent them too, from every peer. Gossip now waits until the node is stuck. The peak is 0.8.
- **Skipping two absent proposers made a block 1 s late,** every 14 s. Their rounds now start early. One that is far behind counts as absent.
- **The lead went to the sequencer that had been cut off,** since it saw the first blocks after a halt sooner. A lag must now last before it counts.

One stall is unexplained. In the first run, with C cut off, a validator beside the leader proposed two empty blocks while chunks were reaching it. A failed request would explain it, and we did not see it again.

### Every run

Rows are in order, at 40,000 a second unless they say otherwise. With A cut off no block can be made, so requests are refused and a p99 means nothing.
No run had a violation or an unaccounted request.

| build | run | cut off | p99 to `accepted`, `posted` | notes |
| --- | --- | --- | --- | --- |
| BBR, near readers | `chaos`, 4 min | C, then A | | 7% refused; our script ended it before the audit |
| | `load`, 60 s | | | ended by our script before its report |
| | `load`, 100,000 a second | | 1.33, **6.17 s** | nearly empty blocks in the first 10 s |
| failed requests go again | `load`, 2 min | C | 3.55, 5.52 s | all served; slowest 9.1 s |
| | `load`, 2 min | A | | 10% refused; a block 1 s after the heal |
| | `load`, 60 s | | | ended by our script before its report |
| no repeats, early rounds | `chaos`, 4 min | C, then A, each with the leader | | audit passes; 10% refused; no posting for 4.6 s as C went, and for 4.7 s just after A came back |
| | `load`, 100,000 a second | | 1.60, 3.77 s | |
| | `load`, 60 s, large packets | | 0.38, 2.76 s | |
| a chunk queued once | `load`, 2 min | A | | 15% refused; a block 1 s after the heal |
| | `load`, 2 min | C | 3.78, 5.72 s | all served; slowest 8.3 s; one block took 4.7 s |
| | `load`, 60 s, twice | | 1.18, 3.57 s; 1.02, 3.17 s | |
| final, 82f7199 | `chaos`, 4 min | C, then A with the leader | | audit passes; 11% refused; no posting for 3.1 s as C went; a block 1 s after A came back, then no posting for 5.6 s |
| | `chaos`, 3 min | C | 3.64, **7.44 s** | audit passes; all served; one block took 8.4 s |
| | `load`, 5 min | | 0.69, 3.10 s | slowest 3.62 s |

The audited runs have a window of 100 blocks.

### What is still short

**The moment of losing a small site can break the 6 s.** In the run that missed, C went just before its two validators' turns, which came one after the other. A node decides
who is absent once, as a height begins, and both still counted as heard. So the rounds waited 2 s and then 3 s. Deciding again at each round should save the second wait. We found this too late to test a change to consensus.

**A hole can still follow a halt.** In the last run with A cut off, two validators lacked the same seven chunks, and three blocks were nearly empty until the sequencer sent them again.
The lead had changed as the halt began. We did not find how those chunks were lost from the queues.

With a small site lost there is little slack in any case. The slowest requests are those sent to its sequencer, which the load leaves only after about 5 s of silence. After that, every block needs all five validators,
and every acceptance the 80 ms link. Acceptance stalls for 1 to 2 s now and then, and we did not find out whether BBR, the tunnels or the hosts are the cause.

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

This case and the next were later [run on separate machines](thirty-million.md).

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
