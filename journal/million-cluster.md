# A million a second on separate machines

Each part had passed a million in its own benchmark. Would the whole?

Every run has 7 validators on 4 cores each, 3 sequencers on 8, 4 gateways on 4, verifiers on 8, and four shards of `quayside load`, with 3 million accounts, 2 s blocks and TLS.
All were Zen 5 virtual machines on shared hosts, where a core is probably half of a physical one. Their links were tunnels that took up to 1.3 of those cores.
The same work cost up to 1.6 times as much on one machine as on another. Each row is one run, and none had a wrong answer.

## The bottlenecks in turn

A million a second were offered, unless a row says otherwise.

| commit | seconds | served | p99 to `posted` | the limit, and what was done |
| --- | --- | --- | --- | --- |
| 7593c70 | | 530,000 | median 20 s | The leader's rules took 1.6 µs an operation. Requests timed out and came again, 53 million of them. Gates now [refuse what would wait](gateways.md), and the [leader](fast-leader.md) got edition 1's books. |
| cf21b08, 800,000 offered | 40 | 800,000 | 3.70 s | Verifiers were 5 blocks behind. Hashing left their executing thread, in [waves](waves.md). |
| 3167fa7 | 50 | 998,000 posted | 3.03 s | Verifiers replayed 750,000 to 900,000, at 1.05 µs on that thread. They got [lanes](lanes.md). |
| d8cfee2 | 90 | 850,000, then the floor | | Verifiers were now short of all 8 cores, and 27% of their time was lanes spinning. They braked by themselves after 55 s. Helpers now sleep, and four machines with one key share the batches. |
| a041c6e | 220, stopped | 968,000 | | 3% were refused. The leader's rules thread was 75% busy, and its helpers spun for 0.6 of a core. |
| aaea7e2 | 130, stopped | 870,000 | | Sleeping helpers made the leader slower, on a slower machine. Its rules thread matched half the orders itself. |
| a2f66a6 | 80, stopped | 1,000,000 posted | | The leader held, with larger batches. The slowest of four verifiers replayed 800,000, and braked. |
| df093bd | 300 | **999,547** | **2.41 s** | The same code, with that verifier on another machine. 0.036% were refused. |

**Larger batches.** The leader used lanes only when a second batch was waiting. Under overload there often was none, and our reading is that the thread before it was waiting too, for the
posted state's lock. A batch of 4,096 is also little more than the lead that lanes need. A leader that is behind now takes 16,384, and uses lanes for any batch over 4,096.
We changed both at once, and the leader ran on another machine, so the run does not say which mattered.

**The million is marginal.** It took four tries on the final design, and passed once. One of the five verifier machines that we used could not hold it. No 8-core machine held it while
surveying every batch, and none was asked to duel at that rate. Most refusals came in the first ten seconds, when the rate jumped from nothing.

## Under attack

At d53ebaa, 500,000 a second were offered for 11 minutes, to four verifiers with one key in two places, so each batch had a standby. The operator backed an invented withdrawal in batch 2,
and 200 liars, prompt, jamming, slow and stalling, each backed a root of their own in batch 3.

| second | event | effect |
| --- | --- | --- |
| 21 | the leader is killed for 15 s | the slowest second's p99 is 2.76 s |
| 55 | a validator is killed for 15 s | none |
| 83 to 383 | duels; 51 end in a step proof, and the rest on time | the longest wait is 2.99 s |
| 353 | the liars' machine runs out of disk, and they stop | the last of them were out 30 s later |
| 605 | a verifier is killed for 15 s | it returns 18 blocks behind, and brakes at 628 |
| 633 to 660 | the ledger is at the floor | 5.3 million are refused, which is 1.6% of the run |

Both batches were final 302 blocks after their seals. The brake was needless: that verifier had caught up 31 s later, and its standby had never been behind. Yet the chain stays at the floor for 70 blocks more.
A machine that could see its standby keep up would not have to brake. That is the next thing to build, since until then the rate that survives every fault is the floor's.

At f1513ad came three more runs. With the leader and a validator killed, 900,000 offered gave 894,002, with 0.62% refused and p99 of 3.73 s. With 16 operations to a signature, 999,730 and 2.17 s.
Over three sites with one lost, 200,000 gave 198,863, 0.37% and 3.87 s. The hot skew, at a2f66a6, gave 799,023 of 800,000, and 2.37 s.
[Later runs](final-runs.md) have the brake mended, and [the rival data path](light-load.md) over three sites.

## Against the release

| build | a second | seconds | p99 to `accepted` | p99 to `posted` | cores of all nodes | the leader sends |
| --- | --- | --- | --- | --- | --- | --- |
| b792e2f | 40,000 | 50 | 15 ms | 2.23 s | 5.69 | 132 Mbit/s |
| 2b6f409 | 40,000 | 50 | 26 ms | 2.11 s | 5.35 | 78 |
| b792e2f | 200,000 | 60 | 23 ms | 2.90 s | | 656 |
| efbc793, with gateways, and the leader and a validator killed | 200,000 | 100 | 115 ms | 2.12 s | | |

At a light load the new design saves only 6% of processor time, against a target of 35%. Sequencers fell from 3.67 cores to 3.12 and verifiers from 0.94 to 0.77, but validators rose from 1.08 to 1.46,
since they sync and sign for each chunk. Gathering requests also put the slowest acceptances past 20 ms.

## Runs that told us nothing

Three loads, with the hot skew, under attack and with faults, were given too little time to sign ahead, and refused to start late. The first then ran on three shards of four, at 360,000 a second.
