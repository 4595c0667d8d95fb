# Where the time goes

The main job at full size is 3 million accounts, the exchange mix, a signature for each operation, and 400,000 a second through gateways with
default settings. This entry has a table of it from before each big change, and says how the nodes came to measure that themselves.

## Release 0.4.0, on 18 machines

The question: what does it serve on separate machines, which one is the limit, and what does that one do meanwhile? One machine could not
say, since every role shares its cores.

The cluster had 93 cores: 7 validators with 3 each, 3 sequencers with 8, 4 gateways with 4, a verifier and a challenger with 8, and two loads
with 8. They were AMD EPYC virtual machines with AVX-512 IFMA, on busy hosts, with TLS and a round trip of 2 ms. Each figure is from one run
of `quayside load --shards 2 --connections 24` at 324df42, sampled by a script on each machine. No answer was wrong.

### Time and limit

**It served 222,273 a second for 70 s, and gave up 44%. The limit is about a million, so those 15.6 million needed 16 s, and took 4.5 times
that.** The limit was counted in two ways, and is the lower:

- The rules run on one thread. A lean prototype takes 0.35 µs a transaction on Zen 5, and these cores were half as fast: 1.3 million a second.
- The verifier took 8 µs of processor time for each, on 8 cores: a million. Signatures, links and disks allow more.

| single requests | the least possible | typical, by shard | slowest 1% |
| --- | --- | --- | --- |
| `accepted` | 7 ms: three round trips and a sync | 1.5 and 5.6 s | never served |
| `posted` | 1.1 s typically, and 2.1 s for the slowest | 3.0 and 5.8 s | never served |

### Phases

Milliseconds after the first validator had a block, for the median block, and the worst in brackets. With seven or fewer, 90% is the last.

| phase | half | 90%, and the last | why it was last |
| --- | --- | --- | --- |
| validators have it | 36 (55) | 78 (379) | a slower machine: most often the one whose host withheld the most |
| the challenger has replayed it | | 1,177 (1,960) | the only one |
| the verifier has | | 1,384 (2,199) | the only one |
| sequencers have run it | 826 (1,294) | 1,599 (2,744) | more work, and a busier host: the leader, in 34 blocks of 35 |

### Machines

| in cores | leader | follower | gateway | validator | verifier | challenger |
| --- | --- | --- | --- | --- | --- | --- |
| computing | 2.6 | 1.1 | 0.7 | 0.1 | 1.4 | 1.8 |
| in the kernel, with sending | 1.0 | 0.7 | 0.5 | 0.2 | 0.4 | 0.3 |
| waiting for the disk | 0.1 | 0 | 0 | 0 | 0 | 0 |
| withheld by the host | 2.7 | 1.1 | 0.8 | 0.4 | 2.8 | 1.3 |
| idle | 1.5 | 5.2 | 2.1 | 2.3 | 3.3 | 4.6 |
| MB/s in, out, to disk | 38, 33, 17 | 10, 30, 15 | 9, 13, 1 | 10, 6, 10 | 10, 19, 39 | 10, 0, 19 |

The leader was the limit, and had idle cores. Nothing could say what those waited for.

### The same cluster, with one thing changed

| change | offered | served | median to `accepted` | cores withheld from the leader |
| --- | --- | --- | --- | --- |
| `trust_gateways` | 400,000 | 375,874 | 0.65 s | 2.0 |
| that, and the `1m` caps | 1,000,000 | 342,763 | never served | 2.3 |
| no gateways | 400,000 | 348,446 | 0.21 s | 1.4 |
| release 0.3.0 | 400,000 | 399,714 | 62 ms | 0.3 |
| three faults | 150,000 | 149,974 | 67 ms, and 777 at p99 | 1.0 |

The quieter host may explain 0.3.0's row: on one quiet machine both releases served 400,000. One more run is left out, since its script killed
two sequencers by mistake.

## What that leader waited for

Commit 6c0f158 is 0.4.0's leader with timers. It ran three times on one quiet AMD EPYC machine of 32 cores, with no AVX-512 IFMA, in turn
with 324df42:

```sh
quayside bench cluster --accounts 3000000 --rate 400000 --duration 30s --gateways 4 --verifiers 1 --connections 24
```

| commit | served a second | `accepted`, median | `accepted`, p99 | the leader's cores | cores withheld, of 32 |
| --- | --- | --- | --- | --- | --- |
| 324df42 | 351,846 | 1,036 ms | never served | 5.8 | 1.1 |
| | 394,311 | 181 | 560 | 6.2 | 0.2 |
| | 387,214 | 309 | 1,172 | 6.3 | 0.7 |
| 6c0f158 | 393,425 | 568 | 753 | 6.2 | 0.2 |
| | 399,192 | 118 | 303 | 6.2 | 0.1 |
| | 397,231 | 170 | 382 | 6.2 | 0.1 |

The timers made nothing faster: the rate follows what the host withheld. Their cost is too small to see, since the whole machine used 963 to
974 s of processor time without them and 966 to 972 with them. A wait and its end take 117 ns together, on a busy Xeon.

These are the leader's goroutines, on average over 24 s of each run:

| stage | busy | waiting |
| --- | --- | --- |
| `recheck`, the second check of signatures | 4.1 | keys 1.3, over four gateways' links |
| `order` | 0.39 | **gas 0.46 to 0.52**; the posted state's lock 0.09 to 0.11; earlier batches to 0.02; input and the backlog 0.00 |
| `rules`, the serial thread | **0.75** | **input 0.19**; aggregation 0.03; Raft 0.02 to 0.03 |
| `answer` | 0.01 | Raft 0.70; input 0.29 |
| `posted`, the second run of the rules | 0.62 | its readers 0.19 to 0.21, against 0.01 on a follower |

- **The leader waits for itself.** `order` never lacked input, and spent half its time waiting to learn the gas of what it had passed on.
  Meanwhile `rules` had nothing to run for a fifth of its time. The two take turns.
- The serial thread's 1.9 µs a transaction would allow 530,000 a second here, if it never waited.
- The posted state's lock is the next limit: its stage is occupied for 82% of the time, and both `order` and `recheck` queue for it.
- Raft, the disk and the backlog, which were all suspects, hold up next to nothing.

## The whole table, before the leader is staged

The same command at 459b7f2, on a fresh machine of the same kind, where it prints the table itself. That commit times every node, and its rules
are a little leaner. Each cell has the range of three runs. Three of 6c0f158 ran between them, and served 331,130 to 399,700 a second on the
same processor time: 954 to 969 s, against 947 to 970.

**It accepted 11.9 to 12.0 million in 30 s, and the limit is 20.6 to 21.1 s:** the nodes' processor time over 32 cores. The serial thread was
busy for 18.8 to 20.8 s. Nothing was given up, and no answer was wrong.

| single requests, in ms | typical | slowest 1% |
| --- | --- | --- |
| accepted | 39 to 175 | 182 to 414 |
| posted | 1,196 to 1,288 | 2,190 to 2,384 |
| replayed | 3,101 to 3,869 | 4,900 to 5,144 |

| phase, in ms, for the median block | half | 90%, and the last | the worst block | why it was last |
| --- | --- | --- | --- | --- |
| 7 validators stored it | 1 to 2 | 4 to 7 | 18 | none was, in over 4 blocks of 15 |
| 3 sequencers fetched it | 4 to 5 | 7 to 9 | 21 | none was, in over 6 |
| they ran it | 1,102 to 1,191 | 1,360 to 1,582 | 1,748 | more work: the leader, in 14 or 15 |
| the verifier fetched it | | 59 to 101 | 308 | the only one, and it runs under `nice` |
| it ran it | | 1,446 to 1,855 | 2,632 | computing |
| it recorded it | | 1,678 to 2,211 | 3,025 | computing |

Of the 32 cores, 20.3 to 20.7 computed, 3.5 to 3.8 were in the kernel, 0.4 to 0.5 waited for the disk, up to 0.4 were withheld, and 6.4 to 7.0
were idle. Loopback carried 312 MB a second, and the disk took 276 to 300. These are the goroutines of one node of each role, in the middle run
by its waits:

| node, and its cores | busy | sending | on the disk | waiting |
| --- | --- | --- | --- | --- |
| gateway, 1.9 | `signatures` 1.37 | 0.05 | | for earlier batches 0.44 |
| leader, 6.2 | `recheck` 4.13, `rules` 0.66, `posted` 0.52, `order` 0.41 | 0.24 | 0.46 | `order` for gas 0.34, the posted state 0.13 and earlier batches 0.10; `rules` for input 0.27; `recheck` for keys 1.05; `posted` for readers 0.17; `replicate` for followers 1.44; `answer` for Raft 0.69 |
| follower, 1.5 | `preview` 0.54, `posted` 0.53 | 0.62 | 0.38 | |
| validator, 0.2 | | | 0.12 | for uploads 0.03 |
| verifier, 4.4 | `signatures` 7.08, `execution` 0.52, `packing` 0.18, `survey` 0.14, `history` 0.14 | | 0.10 | `execution` for signatures 0.19 |

The verifier's stages add up to twice its cores, so they spent half of their busy time waiting for one.

## How it is measured

| choice | what lost, and why |
| --- | --- |
| Each goroutine says which state it is in | A profile gave the 1.1 cores of the second check, but cannot name what an idle stage waits for |
| A state's sum includes stays that have not ended | A histogram that is fed as each wait ends shows nothing while a stage is stuck |
| Timers belong to the process | Passing them down would touch every constructor. The price is that nodes in one test's process share theirs |
| Nodes keep their last 8 blocks' times | The script polled heights every 40 ms, had to run on each machine, and trusted that clocks agreed |
| A clock is matched by the quickest reading in 15 s | An age in each reading would take on that reading's delay, which is longest just when a node is busy |
| The busiest network device counts | A tunnel and the device under it carry the same bytes |

These were chosen by argument, and the losers were not built. `busy` is by the wall clock, so it includes waiting for a core: compare it with
the process's cores. The printed limit counts the work as it is, so it is nearer than the million above, which assumes a lean thread.

## The whole table, with the staged leader

The same command at 144088f, three times in turn with 459b7f2, on a quiet AMD EPYC of 32 cores with no AVX-512 IFMA. The host withheld 1.1 cores in the
first run of 144088f, and under 0.1 in the other two. Each cell gives those two, and then the first in brackets.

**It accepted 12.0 million in 30 s each time, and the limit is 20.5 to 20.8 s (21.2):** the nodes' processor time over 32 cores. That has not
changed. The serial thread was busy for 14.2 to 14.7 s (18.3), against 18.6 to 19.6 before. Nothing was given up, and no answer was wrong.

| single requests, in ms | typical | slowest 1% | 459b7f2, typical | its slowest 1% |
| --- | --- | --- | --- | --- |
| accepted | 23 to 24 (62) | 158 to 184 (235) | 37 to 62 | 182 to 225 |
| posted | 1,196 (1,598) | 2,184 to 2,186 (2,916) | 1,178 to 1,192 | 2,162 to 2,175 |
| replayed | 3,047 to 3,108 (5,226) | 4,275 to 4,548 (6,665) | 2,971 to 3,354 | 4,123 to 5,007 |

The third run of 459b7f2 had 1.4 cores withheld. It served 331,616 a second, and gave up the rest. So the stages' clearest gain is on a busy host, in one run each.

| phase, in ms, for the median block | half | 90%, and the last | the worst block | why it was last |
| --- | --- | --- | --- | --- |
| 7 validators stored it | 2 | 4 to 5 (11) | 18 | none was, in over 5 blocks of 15 |
| 3 sequencers fetched it | 4 (7) | 8 to 9 (10) | 20 | none was, in over 8 |
| they ran it | 1,026 to 1,031 (1,295) | 1,488 to 1,581 (2,352) | 2,644 | more work: the leader, in all 15 |
| the verifier fetched it | | 55 to 62 (77) | 329 | the only one |
| it ran it | | 1,445 to 1,470 (3,076) | 3,508 | computing |
| it recorded it | | 1,660 to 1,682 (3,472) | 3,907 | computing |

Of the 32 cores, 19.9 to 20.9 computed, 3.5 to 3.9 were in the kernel, 0.4 waited for the disk, and 6.1 to 7.1 were idle. Loopback carried 334 to 345 MB a second, and the disk took 261 to 284.
These are the goroutines in the last run:

| node, and its cores | busy | sending | on the disk | waiting |
| --- | --- | --- | --- | --- |
| gateway, 1.9 | `signatures` 1.30 | 0.05 | | for earlier batches 0.36 |
| leader, 6.2 | `recheck` 4.01, `rules` 0.49, `posted` 0.48, `order` 0.28, `decode` 0.22, `aggregate` 0.19, `sketch` 0.13, `frame` 0.09 | 0.50 | 0.32 | `order` for earlier batches 0.43 and the posted state 0.19; `rules` for input 0.43; `recheck` for keys 0.63; `posted` for readers 0.26; `answer` for Raft 0.53 |
| follower, 1.5 | `preview` 0.51, `posted` 0.48, `decode` 0.10 | 0.59 | 0.30 | |
| validator, 0.2 | | | 0.12 | for uploads 0.03 |
| verifier, 4.1 | `signatures` 5.76, `execution` 0.48, `packing` 0.19, `history` 0.11, `survey` 0.10 | | 0.08 | `execution` for signatures 0.17 |

- **The wait for gas is gone,** from 0.25 to 0.42 of the ordering stage to 0.06 at most. The p99 to `accepted` barely moved, and is eight times the aim of 20 ms.
- **What stands in the way** is the second check of signatures, which is 4 of the leader's 6 cores, and the posted state's lock. That stage holds it for
  a second of each block, and both `order` and `recheck` queue behind it.

## Past the default caps, on one machine

Commit e0ef1d0 was offered 800,000 a second for 20 s on that EPYC, with no gateways, 4 validators and 13 million gas in a block, three times in turn with 324df42.
It served 745,000 to 774,000, and refused up to 2.6%. Its median to `accepted` was 0.6 to 0.9 s, and replay was about 12 s behind. 324df42 served 447,000, 504,000 and
152,000. But the host withheld 1.4 to 4.8 cores from those runs, and 0.2 to 0.7 from the others, so that overstates the gain.

## The staged leader, on 19 machines

**The question.** One machine runs out of cores near 800,000 a second, so it cannot say what stops a million. With each role on a machine of at most 8 cores, does the
staged leader serve the default caps, what does it serve of a million, and which stage is then the limit?

The smallest cluster that can answer has 19 machines and 117 cores: 7 validators with 3 each, and 8 each for 3 sequencers, 4 gateways, a verifier, a challenger and 3 loads.
Gateways and loads have more than in the first run, since they need 19 and 5 cores for a million without AVX-512 IFMA.

They were AMD EPYC virtual machines with AVX-512 IFMA, with TLS and a round trip of 2 ms. Each column is one run of e0ef1d0, with `quayside load --shards 3`, 3 million
accounts and the exchange mix. The second has 16 million gas and 2.6 million signatures in a block. No answer was wrong, and no request unaccounted.

| | 400,000 offered for 60 s, by default | a million for 40 s |
| --- | --- | --- |
| served a second | **398,440**, and none given up | **566,270**, and 40% given up |
| the least time for that work, and what sets it | 34 s: the leader's processor time, over 8 cores | 26 s: the serial thread |
| `accepted`, in ms: typical; slowest 1% | 35 to 38; 386 to 391 | 1,768 to 2,665; never served |
| `posted` | 1,407; 2,850 | 3,703 to 4,508; never served |

| phase, in ms, for the median block: half; the last | 400,000 | a million | why it was last |
| --- | --- | --- | --- |
| 7 validators stored it | 3; 21 | 4; 48 | a host that withheld 25 to 32% |
| 3 sequencers ran it | 825; 1,520 | 1,138; 3,647 | more work: the leader |
| the challenger fetched it; ran it | 241; 997 | 464; 1,628 | computing |
| the verifier fetched it; ran it | 306; 1,462 | 698; 3,887 | computing, beside three readers of every outcome |

| cores at 400,000 (a million) | computing | kernel | withheld | idle | MB/s in, out |
| --- | --- | --- | --- | --- | --- |
| leader | 4.0 (3.9) | 1.3 (1.1) | 0.5 (0.2) | 2.0 (2.8) | 64, 73 (76, 97) |
| a follower that never led | 1.0 (1.5) | 0.6 (0.6) | 0.1 (0.3) | 6.3 (5.6) | 18, 60 (25, 77) |
| gateway | 1.4 (1.3) | 1.1 (0.8) | 1.2 (0.8) | 3.9 (5.0) | 10, 18 (22, 32) |
| validator | 0.1 (0.2) | 0.4 (0.5) | 0.4 (0.8) | 2.1 (1.5) | 21, 22 (28, 29) |
| verifier | 3.4 (3.9) | 0.7 (1.0) | 0.5 (1.0) | 3.4 (2.0) | 17, 46 (25, 58) |
| challenger | 2.2 (3.2) | 0.3 (0.4) | 0 (0.1) | 5.5 (4.3) | 17, 17 (25, 25) |

No machine waited for its disk for over 0.07 cores.

**They mostly waited, and for the posted state's lock.** Offered a million, the leader's `order` stage waited for it for 45% of the time that it led, and the second run of the
rules waited as long for its readers. So the leader ran blocks 3.6 s late, took itself for cut off from the ledger, and handed the lead on three times in 40 s.

## With no lock on the way, and followers that check

**The question.** Accepting no longer takes that lock, and followers check gateways' signatures. What do the same 19 machines serve of a million, and what is the limit then?

Commit 7da6324 ran once at each rate, for 40 s. These machines were AMD Zen 3 and Zen 4 with no AVX-512, so they were slower than the last ones. No answer was wrong, and the lead never moved.

| | 400,000 offered, by default | a million, at the `1m` caps |
| --- | --- | --- |
| served a second | all | **607,410**, and 37% given up |
| the least time for that work, and what sets it | 23 s: the verifier's processor time, over 8 cores | 35 s: the serial thread |
| `accepted`, in ms: typical; slowest 1% | 34 to 35; 305 to 322 | 1,328 to 1,788; never served |
| the last sequencer, the challenger and the verifier had run the median block, in ms | 1,256; 1,277; 1,522 | 2,275; 2,370; 7,590 |
| the leader's cores: computing; kernel; withheld; idle | 2.4; 1.4; 0.1; 3.9 | 3.6; 1.6; 1.1; 1.6 |
| a follower's | 3.1; 1.1; 0.7; 2.9 | 3.1; 1.0; 0.2; 3.6 |
| its serial thread, busy; and the second run of the rules | 0.46; 0.42 | **0.88; 0.90** |

**The leader no longer waits: its serial thread is the limit,** at 1.45 µs a transaction. At 400,000, two seconds of the forty made the p99: the first, with 474 ms, and one with 358.
Most of the others had 46 to 66.

## With the leaner thread, and exact outcomes

**The question.** On the draft of edition 4, where receipts have outcomes, what do those machines serve of a million, and how soon is an outcome known at 400,000? At 60% of a million, what does a killed or
paused leader cost, and does any outcome change?

Commit 7a8a691 ran once for each column, with `--set edition=4`. These machines were Zen 5 with AVX-512 IFMA, so they were faster than the last ones, and the gain is not all the code's.
No answer was wrong. Of 98 million receipts with outcomes none changed, and no sequencer counted a miss.

| | 400,000 with `--skew hot`, for 40 s, by default | 600,000 for 70 s, with two faults | a million for 40 s |
| --- | --- | --- | --- |
| served a second | all | all | **993,712**, and 0.54% given up |
| the least time for that work, and what sets it | 11 s: the verifier's processor time | 40 s: the same | 28 s: the serial thread |
| the outcome, in ms: typical; slowest 1% | **15; 26 to 29** | 17 to 21; 236 to 241 | 53; 2,686 to 2,980 |
| `posted` | 1,188; 2,203 | 1,250; 2,529 | 1,667; 3,704 to 3,977 |
| half of the validators had stored the median block, and the last, in ms | 2; 11 | 2; 8 | 3; 41 |
| half of the sequencers had run it, and the last | 419; 459 | 609; 1,238 | 1,066; 1,151 |
| the challenger had; the verifier | 686; 829 | 1,115; 1,883 | 1,806; **12,320** |
| the leader's cores: computing; kernel; withheld; idle | 1.5; 1.1; 0; 5.0 | | 3.3; 2.0; 0; 2.4 |
| a follower's | 1.2; 1.0; 0.4; 5.3 | | 2.6; 1.4; 0; 3.8 |
| a gateway's | 1.0; 1.3; 0.3; 5.1 | 1.2; 1.4; 0.4; 4.4 | 1.4; 1.5; 0.6; 4.0 |
| the verifier's | 1.8; 0.6; 0.1; 5.3 | 3.7; 1.2; 0.5; 2.5 | 4.1; 1.4; 0.4; 2.0 |
| the challenger's | 1.4; 0.3; 0.1; 6.3 | 2.5; 0.4; 0.1; 5.0 | 3.8; 0.6; 0.1; 3.6 |

- **The serial thread took 0.70 µs,** which would allow 1.4 million. The last validator was most often the one whose host withheld 18 to 36%.
- **The verifier did not keep pace with a million,** and ended 8 blocks behind, while the challenger did. It also records history, archives it, and served every outcome to three loads.
  Its thread was busy for 1.3 µs a transaction, against the challenger's 0.52.
- **Fourteen seconds made the million's tail,** with a p99 of up to 3.2 s. The other 26 had 53 to 192 ms. 217,000 attempts got no answer. One gateway then forwarded less than the rest, and its host withheld the most. Its clients
  waited for up to 3 s before they left it. That is inferred from the run's averages.
- **A killed leader cost at most 0.28 s, and a paused one 0.70.** The killed one was started after 8 s, and had caught up in time to take over from the paused one 32 s later.
- At 400,000 the leader's `order` waited for earlier batches for 86% of the time, so the wait is mostly round trips.

## With kills and liars, on 22 machines

**The question.** Does a million hold for as long as the disks allow, while a leader, a validator and the challenger are killed and 200 liars attack, and do verifiers keep pace with one reader each? Where
does it saturate, and what does a default chain of edition 3 give? That takes two more verifiers, as `init` advises, and a machine for the liars: 141 cores.

These machines were Zen 4 with AVX-512 IFMA, and a round trip of 3 ms. **A million did not hold.** The first run, of 4bdd657, served 367,440 for 150 s: see [SQ880](bugs/SQ880-looking-for-cancels-orders-halved-the-rate.md).
With that mended, which is b05031d, they served 820,085 of a million for 35 s. So the run with kills was made again at 750,000. No run had a wrong answer or a changed outcome.

| | 750,000 for 180 s, on the draft at `1m` | 400,000 for 60 s, on edition 3 by default |
| --- | --- | --- |
| faults | the leader, a validator and the challenger were killed; 200 false roots | none |
| served a second | **all, 135 million** | **383,406**, and 4% given up |
| the least time for that work, and what sets it | 129 s: a verifier's processor time | 25 s: the serial thread |
| `accepted`, in ms: typical; slowest 1%; the slowest | 41 to 43; 339 to 343; 757 | 58 to 75; never served |
| `posted` | 1,356; 2,576; 2,962 | 1,444 to 1,474; never served |
| half of the validators had stored the median block, and the last, in ms | 4; 20 | 4; 36 |
| half of the sequencers had run it, and the last | 1,334; 1,635 | 748; 821 |
| half of the verifiers, and the last | 2,636; 3,745 | 1,131; 1,269 |
| the challenger | 4,496, and 61,246 after its restart | 1,454 |
| a sequencer's cores: computing; kernel; withheld; idle | 3.3; 1.3; 0.2 to 0.9; 2.7 | 2.0; 1.1; 0.7 to 1.9; 3.7 |
| a gateway's | 1.4; 1.5; 0.1 to 1.7; 3.6 | 0.8; 1.2; **0.9 to 3.8**; 3.5 |
| a verifier's | 4.5; 0.7; 0.1 to 1.4; 2.2 | 2.4; 0.5; 0.1 to 0.6; 4.7 |
| the challenger's | 4.3; 0.9; 1.7; 1.0 | 2.4; 0.4; 1.9; 3.3 |

The last of each role was most often the one whose host withheld the most. At 750,000 the slowest verifier was still losing ground at the end, when it was nearly 10 s behind.

- **The dispute was not seen to its end.** The machines were given back at block 277, when 245 of the 250 liars' stakes were out and the honest one was in. No root could be final for 71 more blocks. That the
  other five were only running down their clocks is a guess.
- **The default chain's refusals all came in its first 11 s,** from a cold start to the full rate. Later seconds had a p99 of 70 to 500 ms. Gateways' hosts withheld up to 47%, and one gateway ended with under half of
  another's traffic. Most runs were slower in their first two seconds than in the next, so something is cold. It was not profiled.

### What stands in the way

| aim | the limit, and its measurement |
| --- | --- |
| a million with kills | The serial thread takes 0.70 µs on Zen 5, 0.85 to 1.0 on Zen 4 and, in an earlier build, 1.45 on Zen 3, beside the other stages. Only the first leaves slack. |
| the same, replayed | An 8-core verifier that records history had its thread 88% busy at 750,000. |
| 20 minutes of it | At a million a validator writes 44 MB a second, the challenger 70, and a verifier over 100. These disks have 32 GiB, so the window must be shorter or the disks larger. |
| an outcome in 20 ms | The median is 15, with round trips of 2 ms: through a gateway, to a follower for the voucher, to the leader, and for Raft, which has one append in flight. |
| 0.5 s for a paused leader | Raft's timeout is 350 ms of the 0.70 s. |

## On edition 4, at the caps that a challenger defends

**The question.** Edition 4 is frozen, its prices are 5% higher, the log keeps outcomes, and the safe limits are lower, which shortens the backlog that a leader admits. Does a default chain still serve
400,000 from a cold start through gateways, and do the new `1m` caps serve a million with no outcome changed? One machine cannot hold a million, or show a cold start on separate hosts. The same 21 machines as before can, without the liars'.

The build had the code of fe48b4d, and each column is one run, on a new chain. The machines were Zen 5 with AVX-512 IFMA, and a round trip of 3 ms. No answer was wrong, no checked outcome changed, and no sequencer counted a miss.

| | 400,000 with `--skew hot`, for 60 s, by default | a million for 90 s | a million for 150 s, with three kills |
| --- | --- | --- | --- |
| served a second | all | **all, 90 million** | 933,000, and 6.7% given up |
| the least time for that work, and what sets it | 16 s: a verifier's processor time | 62 s: the same | 99 s: the serial thread |
| the outcome, in ms: typical; slowest 1% | 16 to 18; 55 to 72 | 32 to 35; 862 | 81 to 94; never served |
| `posted` | 1,156; 2,136 | 1,297; 2,697 | 1,932; never served |
| half of the validators had stored the median block, and the last, in ms | 1; 4 | 2; 7 | 2; 16 |
| half of the sequencers had run it, and the last | 490; 558 | 1,306; 1,400 | 1,708; 10,415 |
| half of the verifiers had recorded it, and the last | 947; 1,089 | 3,220; 3,821 | 3,221; 8,456 |
| the challenger had run it | 838 | 1,836 | 2,119 |
| the leader's cores: computing; kernel; withheld; idle | 1.4; 1.0; 0; 5.2 | 3.4; 1.5; 0.1; 2.6 | the second: 3.3; 1.4; 0.1; 3.0 |
| a follower's | 1.5; 1.0; 0.6; 4.8 | 3.1; 1.4; 0.4; 2.9 | the killed leader's: 2.0; 1.2; **1.6**; 3.1 |
| a gateway's | 0.8; 1.1; 0.5 to 2.0; 4.6 | 1.1; 1.2; 0.2 to 1.4; 4.5 | 1.0; 1.2; 0.8 to 1.8; 4.3 |
| a verifier's | 1.7; 0.5; 0.2; 5.5 | 4.5; 1.2; 0.3; 1.9 | 4.3; 1.0; 0.5; 2.2 |
| the challenger's | 1.4; 0.3; 0.2; 6.1 | 3.8; 0.6; 0.1; 3.5 | 3.9; 0.6; 0.1; 3.3 |

- **A cold start refused nothing** in the first two. But the million's p99 stayed near 0.9 s from its 6th second to its 23rd, and again for 7 s later on. Most other seconds had 35 to 130 ms. The cause was not found.
- **The million's thread took 0.64 µs,** and the run 1.5 times its least time. Verifiers ended at most 3 blocks behind.
- **The third run began with the sequencer whose host withheld the most as its leader.** That refused 9.4 million in the 30 s before it was killed. The next leader refused 0.3 million as it took over, and 0.4 million once more,
  about 20 s after the validator's kill and before the challenger's. A slow leader does not make way for a faster follower, and that cost more than all three kills.
- **The third run failed its check.** Each verifier writes 210 MB a second at a million, so their disks filled in the last seconds, and they stopped recording history. The load could then not read the outcomes of 5,841,767 requests, and called
  them unaccounted. It had 139,884,270 receipts, and a verifier counted just as many transactions in the ledger. Only that count was compared.
- At 400,000 the outcome's p99 was twice the draft's 29 ms. Hosts withheld up to 2.0 cores from a gateway, against 0.6 then. Whether the code is slower too is not known.
