# The cold start, and the rest of the tail

## The problem

On separate machines a default chain refused 4% of 400,000 a second, all in its first 11 s, and most runs' first two seconds made their p99. The aims are
a p99 to the outcome of 20 ms at 400,000 with the hot skew, 5 ms at 40,000, and 0.5 s for a paused leader. **The cold start is mended. All three aims are still missed.**

Runs are `quayside bench cluster --accounts 3000000 --rate 400000 --skew hot`, on edition 4, on AMD EPYC virtual machines of 32 cores with no IFMA. *Stolen* is how long a run's cores
waited for their host's. [Probes](cold-start/probes.patch), on top of [the earlier ones](leader-tail/probes.patch), time each hop and count page faults in each tenth of a second.

## The cause

It showed on one machine too, in the first run after that had started. Three such runs gave up 2.7%, 2.2% and 6%. No later run gave up any on a quiet host.

| the leader | page faults a second | cores in the kernel | µs for each | thousands accepted a second |
| --- | --- | --- | --- | --- |
| its first 0.6 s, in a machine's first run | 36,000 to 94,000 | 2.4 to 4.2 | about 45 | 0 to 38 |
| its first 0.2 s, in later runs | 109,000 to 207,000 | 1.1 to 2.6 | about 10 | 26 to 442 |
| after 5 s | 2,000 to 9,000 | 0.4 to 0.7 | | 400 |

A leader allocates about 500 MB a second, and its heap grows by a gigabyte under load. Each page of that is touched first on the path of an answer. We take the dearer faults for the host's,
which must also find a page. Every machine of a new cluster is in its first run. At the default caps 400,000 a second leaves 5% to drain a backlog with.

**So sequencers and gateways touch that room beforehand, on huge pages,** when they are quiet. That takes 0.1 s, or 3 s on a new machine. The advice outlasts the pages,
so those that the runtime gives back should be cheap to get again. We did not time a burst after a long rest. The load warms itself too, and was not timed apart.

## What each change gained

Each figure is one run of 9 to 20 s. Rows were run on different machines, so compare within one.

| change | measure, ms | before | after | kept |
| --- | --- | --- | --- | --- |
| room of half the live heap | p99 | 152 | 28; 42; 29 | |
| the same, in a machine's first run | p99 | never served, in other runs | 179 | |
| room of the whole live heap | the same | 179 | 73, and no faults from 0.1 to 5 s | yes |
| warming gives way to a load | the longest wait, at 40,000, in a first run | 553 | 73 | yes |
| signatures are gathered for 1 ms, not 2 | median; p99 | 14.2; 39, with 6 s stolen | 10.8; 29, with 2 | for 0.5 to 2 ms, by how busy the node is |
| the benchmark's verifiers in the idle class, not under `nice` | p99 of later seconds | 59 to 118, with 40 s stolen; 34 to 83, with 2 | 23 to 41, with 7; 20 to 35, with 0.4 | yes |
| the same, at 40,000 | p99 | 14.2 | 10.1 | |
| four batches at once, and 256 transactions wait for none | p99 | 55, with 5 s stolen; 23 | 27; 34 | no |
| four batches at once, at 40,000 | p99 | 7.9 | 7.7; 9.0 | no |
| no collections at all | p99 after the first 2 s, from sending | 36; at 40,000, 6.9 | 35; 6.6 | no |

The idle class makes no node faster. It only takes away a wait that a verifier on its own machine would not cause.

All that was kept, in turn with the build before, and with no probes:

| median; p99, in ms (seconds stolen) | before | after |
| --- | --- | --- |
| 400,000 for 20 s | 19.6; 283 (39) | 36.7; 928 (219) |
| | 26.0; 180 (42) | 11.9; 311 (40) |
| | 13.4; 135 (0.4) | **9.4; 27.5** (0.4) |
| | 192; never served (129), a machine's first run, which gave up 6% | 17.2; 81 (70) |
| | 29.8; 261 (52) | 17.0; 156 (76) |
| 40,000 for 12 s | 3.8; 157 (10) | 3.8; 15.0 (1), a machine's first run |
| | 3.1; 13.5 (0.3) | 3.2; 12.7 (0.2) |

The run with 219 s stolen refused 0.06%. No run had a miss. At 400,000 verifiers fell 1 to 7 blocks behind before, and 2 to 9 after, in the order of the time stolen. So the idle class may cost them one or two.

## Wrong guesses

- **The lane for new connections.** No tenth of a second had half of its signatures there.
- **Collections.** A tenth to a half of the slowest requests met one, and yet the tail was the same with none.
- **That warming can do no harm.** On a new machine, a load that came in the middle of it waited half a second.

## What stands in the way

From the quietest run at each rate, after its first 2 s. They had a p99 of 23 and 7.9 ms in all.

| hop: median; p99, in ms | 400,000 | 40,000 |
| --- | --- | --- |
| the load's tick, for a request's oldest transaction | 2.1; 5.8 | 0.6; 1.7 |
| gathering signatures, and checking them | 0.7; 1.9, and 1.3; 5.8 | 0.1; 0.7, and 0.2; 0.7 |
| waiting for a batch | 0.9; 3.5 | 0.7; 3.1 |
| the rules | 0.6; 2.1 | 0.1; 0.3 |
| the commit | 1.9; 9.0 | 1.0; 2.9 |
| of that, one sync | 0.6; 4.8 | 0.3; 1.1 |

At 400,000, three fifths of the slowest requests come 0.2 to 0.9 s after a block, when six nodes run it on the same cores and disk. At 40,000 half come within 0.2 s of one.

**A paused leader** cost 667 ms, in one run at 450,000 a second through four gateways. A follower stood after 387 ms, and took jobs at 418. The gateways had linked again by 462.
The rest was their queues, which the leader takes as they come, so the last to link waits behind the others. Taking the oldest first could save up to 150 ms. The aim needs a shorter timeout as well.

## All of it, on a quiet machine

90ed3bc and ddd92e4 then ran in turn on one such machine, with `--duration 20s --verifiers 1 --connections 24`. The host withheld at most 3 s of a run's 1,200. The benchmark's own changes are part of the gain.

| the outcome, in ms: typical; slowest 1% | the machine's first runs | then | then | then |
| --- | --- | --- | --- | --- |
| before | 14.5; never served, since 2% were given up | 11.0; 72 | 11.2; 51 | 11.9; 105 |
| after | 9.4; 24.6 | 9.0; 24.7 | 10.3; 25.8 | 10.1; 26.9 |

The new build took 4% more processor time in all.
