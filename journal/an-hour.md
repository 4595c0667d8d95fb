# Does memory stay flat for an hour?

**Problem.** In the first hour at 40,000 a second, a sequencer's memory rose by 7%, from 1,395 MB in minutes 10 to 20 to 1,493 MB in minutes 50 to 60.

**Runs.** A devnet of 7 ledger nodes, 3 sequencers and 3 verifiers, and `quayside load --rate 40000 --depositor faucet.key` on 3 million accounts, all on one virtual
machine with 8 cores (Zen 5, with IFMA) and 32 GB. Ledger nodes had `keep_blocks = 300`, and verifiers `history_mib = 256`. The disk had 24 GB, so some ledger nodes kept their blocks on tmpfs.

| commit | length | result |
| --- | --- | --- |
| bb7b518 | 6 minutes | Stopped: the disk would have filled. |
| 25edfb9 | 40 minutes | 96 million served, none refused, no violation; p99 63 ms to `accepted` and 2.25 s to `posted`. Sequencers went from 1,257-1,340 MB in minutes 5 to 10, to 1,294-1,386 in the last five. |
| 3be9056 | 60 minutes | 144 million served, none refused, no violation; p99 56 ms to `accepted` and 2.19 s to `posted`. |

| mean resident MB in the hour | minutes 10 to 20 | 20 to 30 | 50 to 60 | cores |
| --- | --- | --- | --- | --- |
| ledger nodes | 378 to 386 | 381 to 391 | 393 to 398 | 0.07 |
| following sequencers | 1,294; 1,293 | 1,308; 1,312 | 1,317; 1,316 | 0.7 |
| leading sequencer | 1,387 | 1,403 | 1,416 | 0.9 |
| verifiers | 2,092; 2,141; 2,091 | 2,022; 2,138; 2,099 | 2,089; 2,202; 2,119 | 0.5 |

**Cause.** We found no leak. In heap profiles, nine tenths of a sequencer is its two copies of the state. The queues, tickets and feed are bounded, and go up and down by some 20 MB.
What rises is the state, since the load opens 20 accounts a second and gives accounts assets that they never held. The checkpoint, which holds little else, grew from 219 MB at minute 13
to 231 MB at the end. A sequencer pays for that twice, and 40% more for garbage: 34 MB, against the 23 to 29 that we saw. The ledger's state grows too, with each new address
that a withdrawal pays, and every role holds a copy. In profiles 18 minutes apart that was 2 MB.

So the rise is now 2%, and under 1% after minute 20. We did not find where the rest of the first run's 7% came from. That build packed the whole state in memory for each checkpoint,
and this one streams it, but we never profiled that run. The hour's build is older than the last changes to the sequencer's overload and locking.

**The other extreme.** On the same machine at a2319f7, 3 a second for 5 minutes had p99 of 15 ms to `accepted` and 1.83 s to `posted`. Each of its ten roots was claimed
2 blocks after its seal, as were the last ten of the hour.
