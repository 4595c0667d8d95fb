# The released code on separate machines

[The first runs](million-cluster.md) held a million a second only with no faults, and a verifier's restart cost everything above the floor. Since then [the brake](floor.md),
[execution](marks.md), [replay](replay-pipeline.md) and [a new leader](new-leader.md) have changed. What does the whole hold now?

The code was frozen at 5ba2f81. Later commits changed `pay`, a sequencer's replay from genesis, the load's choice of gateway (a988c4f), tests and style.
The machines are those of [Performance](../docs/evaluators/performance.md). Each row is one run on a drawn seed, and every run is listed. None had a wrong answer.

## At a million

"Kills" are of the leader, a validator and a verifier, for 15 s each. "Liars" are 200 false roots in four styles.

| commit | offered, seconds | with | served | refused | p99 to `posted` | what happened |
| --- | --- | --- | --- | --- | --- | --- |
| 1ed872a | 800,000, 215 | kills, liars, flood | about 799,600 | 0.03% | 2.88 s | The first run in which a restarted verifier did not brake. |
| 5ba2f81 | 1,000,000, 300 | kills, liars, flood | 940,547 | 5.9% | missed | Under 0.1% were refused until the flood, and a quarter from then on. |
| 5ba2f81 | 1,000,000, 300 | | 989,935 | 0.92% | 3.38 s | All refusals came in one spell of 53 s. The leader used 6.2 cores. |
| a988c4f | 1,000,000, 300 | | 998,820 | 0.10% | 2.94 s | Two of the sequencers were moved to the machines that had replayed fastest. |
| a988c4f | 900,000, 300 | kills, liars, flood | 897,139 | 0.31% | 2.78 s | The same placing. The liars' disk held an earlier run's files, and filled at second 101. |
| a988c4f | 1,000,000, 300 | kills, liars | 991,760 | 0.81% | 3.76 s | The same placing. All 200 were removed by block 347. The leader's death refused nothing. Refusals ran from second 75 to 111, and for 3 s later. |

Blocks of about 88 MB were decided in 71 ms on average, in both runs with no faults.

**The flood left one gateway with twice its share.** The load's streams left a flooded gateway, and all went to the next in the list, where they stayed. The real clients shuffle that list,
so the load now does too, which makes it an easier workload than before. The fault that remains is the product's: an overloaded gateway does not send its clients to an idle one.
For the same reason one gateway serves a quarter of what the sequencers would serve with none. A refusal that says "try another" is the next thing to build. It has to be tried against
[the storm](storm.md), since moving means reconnecting.

**The lead changes hands under load.** A leader that is two blocks behind a follower in running the ledger hands over, and at a million it is often behind only because it leads.
We saw that five times. We guessed that it caused the refusals, but in the run with 0.92% they came over a minute after the last handover. It is unchanged.

**Spreading execution costs cores.** At a million the leader now uses 4.4 to 4.8, and used 3.7. Verifiers use 4.5 to 6.9, and used 4.4 to 5.8. On 8 cores the ceiling has not moved.

## Hot skew

| commit | offered | served | what happened |
| --- | --- | --- | --- |
| 5ba2f81 | 900,000 | 751,079 | The hot account's one stream, at 360,000 a second, fell up to 24 s behind. The other shards had p99 of 2.48 s. |
| a988c4f | 640,000 | 633,882 | One shard of three did not start. 0.87% were refused, all in the hot account's shard. |
| a988c4f | 800,000 | 676,017 | 12% were refused, all in the hot account's shard. An earlier commit had served 799,023. We did not find whether the code or the machines made the difference. |

## The days

[Performance](figures-0.2.0.md#a-day-under-attack) has the figures: 400,000 a second at 5ba2f81 with seed 22852, and 40,000 at a988c4f with seed 38.

- The day on one machine was at dac1213, with seed 841300932, and tests ran on the other 16 cores. Its audit judged 48 million requests. The longest wait to be `posted` was 2.88 s. The verifier was killed six times;
  its slowest move took 16 blocks, and its fullest clock 19. Later commits changed only docs, tests and the words of `pay` and `transfer`.
- The two earlier audits judged 287.7 million transactions, in 36 minutes, and 48.1 million. Neither found a promise broken. A forced exit was not exercised, nor overload at 40,000.
- At 400,000 the refusals came in 14 scattered seconds, and no request that was served waited 4 s.
- The audit's record took 135 bytes a transaction, which no disk at hand could hold. Most was signatures and ids that nothing judges, so those are now blanked, which leaves 77.
- In a first try, three nodes that lost power never came back: their homes had been copied and not synced. The operator's guide had the same fault, and now syncs.
- At 400,000 the verifiers kept 2 GB of history, so by the end they had dropped the first batches. The load could not compare their roots, and says so by failing. The audit had read those roots earlier.

## The upgrade

b792e2f founded a chain of four validators, three sequencers and three verifiers, on machines of 1 and 2 cores, with a million accounts, 2 s blocks and a window of 100.
Under 10,000 a second and with orders resting, each node moved to a988c4f in turn. Decrees then brought the open game and edition 1, and later the caps and references.
The two pauses took about 205 s each, and 3,979,877 requests ended refused. Five false roots were removed. The audit judged 12.5 million transactions, and found 25 promises held and none broken.
An old statement's lines were the same afterwards on every verifier, including one that started empty.

The first rehearsal, on one machine, called READ-2 broken. The audit had asked once for the names of outcomes, before the upgrade added some. It now asks again, and the next rehearsal passed.

## Old and new in turn

On Zen 3, three times each. Against b792e2f, whose caps allowed 205,000, this build served 598,587, 596,569 and 597,234 a second of 600,000, with p99 to `posted` of 2.91, 2.17 and 2.17 s.

| | bb7b518 | 5ba2f81 |
| --- | --- | --- |
| `bench replay --mix exchange --txs 3600000`, thousands a second | 542; 610; 533 | 1,509; 2,184; 2,019 |
| `bench cluster` at 40,000: p99 to `accepted`, ms | 25; 22; 45 | 24; 27; 20 |
| p99 to `posted`, s | 2.27; 2.17; 2.20 | 2.11; 2.13; 2.11 |

At 800,000 on that one machine, the new code served 710,602, 791,860 and 782,764 with a growing backlog. The first of those runs refused 1.6 million attempts, mostly as `unavailable`, for a reason that we did not find.

## Not run

More machines could not be had. So there was no run with 30 million accounts, none with eight gateways, and none over three sites on this commit. In the growth table's row for 4 cores the validators shared one machine,
and in the row for 2 the verifier had 3.
