# The data path at 40,000 a second

The new data path [held a million a second](million-cluster.md), but at 40,000 it saved only 6% of the release's processor time, against a target of 35%. Validators used more than before.
Three sites and 200 readers had never been tried at this rate.

## Where a validator's time went

We expected syncs and signatures. In a profile with the kernel in it, syncs were 3% and checking receipts 2.5%. **Most of it was waking up:** Go's scheduler took 26% and its monitor thread 13%,
and that does not count the wake-ups inside other calls. On a virtual machine each is dear. So we counted the causes.

| cause | a second, before | now |
| --- | --- | --- |
| CometBFT's gossip looks for something to send | 1,200 | It sleeps until a message or a step stirs it. Each look begins by asking whether the peer is running, and that answer is held back. |
| our own timers for the pause and for catching up | 100 | The first looks more often only near its end. The second waits for news. |
| a receipt to and from each of six peers | 190 | Only the next proposer is told at once. The others' receipts go with the next report, and all reports go at the same moment. |
| chunks | 16 | 7. One that is cut a second before a block gets into it no sooner, so cuts are frequent only in the last 750 ms. |
| offers from the other two sequencers | 16 | Half as often at most, and never more often than chunks. |

We did all five at once. With every node on one 8-core machine, the seven validators fell from 1.29 cores to 0.60, where the release used 0.96. p99 to `posted` went from 2.16 to 2.13 s.

Not chosen:

- **A longer sleep for gossip.** It is one line, but each of a block's three exchanges would wait for it.
- **Learning the proposer's deadline,** and cutting only around it. That would make about seven chunks a block in place of 15, but a wrong guess costs a whole block's wait, and proposers at different sites have different deadlines.

It costs this: the other sequencers step in after 250 to 500 ms, where it was 250 to 375, and a peer hears up to 250 ms later of a chunk that it lacks.

With all this, `chaos --seed 1404` passed at 10,000 a second and 2 s blocks, through withheld and rival chunks, lost copies, a cut, a pause, a split ledger and a kill of every node.

The leader also sends two copies through Raft, so on one site it now feeds one validator, and the others three each. Before, it had two or three by the order of its name.

## One site

Zen 5 virtual machines on shared hosts, with TLS: 2 cores for each of seven validators, and 4 for each of three sequencers, two verifiers and the load. 3 million accounts, 55 s.
Cores are the nodes' processes over 40 s, without the tunnels. The runs are in their order, and none had a wrong answer or a refusal.

| build | validators | sequencers | verifiers | all | of the release's | p99 to `accepted` | p99 to `posted` | leader, Mbit/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| b792e2f | 1.12 | 2.99 | 1.12 | 5.23 | | 16 ms | 2.34 s | 132 |
| this | 0.64 | 2.63 | 0.74 | 4.01 | **0.77** | 22 ms | 2.12 s | 47 |
| b792e2f | 1.19 | 3.31 | 1.39 | 5.89 | | 17 ms | 2.32 s | 132 |
| this | 0.74 | 2.61 | 0.75 | 4.11 | **0.70** | 22 ms | 2.13 s | 48 |
| followers run their preview only every 50 ms | 0.75 | 2.88 | 0.77 | 4.40 | | 151 ms | 2.12 s | 47 |
| that, and batches gather for 8 ms in place of 4 | 0.74 | 2.54 | 0.71 | 3.99 | | 34 ms | 2.15 s | 47 |

13.7 Mbit/s were posted, so the leader sends 3.5 bytes for each. **Processor time misses its target of 0.65,** and so does the 20 ms. Sequencers are now two thirds of it. About half of a sequencer's time is
the fixed cost of 250 batches a second: wake-ups, messages and syncs. Neither attempt on that was kept. The first gained nothing, and the second 12% of the sequencers' time for half as long a wait again.
Verifiers' time is signatures, hashing and execution. Their gain is from other work on replay, and we found no waste to take out. The poster is under 2% of a sequencer.

## Three sites

The same machines. Site A had three validators, and B and C two each. Each had a sequencer, and A and B a verifier. Round trips were 80 ms from A to B, 40 from A to C and 60 from B to C, with no loss.
The load was at B, and sent a third to each sequencer. The leader was at B, the worst place. To cut C off, all that its machines sent was dropped. No run had a wrong answer or an unaccounted request.

| run | build | C is cut off | refused | p99 to `posted` | longest gap between blocks | slowest second, as C returns |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | as above | no; 60 s | none | **2.56 s** | 2.04 s | |
| 2 | as above | 25 s of 100 | 48,868 | none: over 1% were refused | 2.12 s | 2.8 s |
| 3 | [the rival](data-path.md#the-rival) | 25 s of 100 | 39,914 | 7.10 s | 2.07 s | 3.7 s |
| 4 | as above, with a trace | 16 s of 60 | 42,199 | none | 3.39 s | 4.1 s |
| 5 | distance is not slowness | 25 s of 100 | none | 4.05 s | 3.25 s | 3.9 s |
| 6 | and a validator that has returned settles first | 25 s of 100 | none | **4.01 s** | 2.08 s | under 2.8 s |
| 7 | as 6, with a load that leaves a silent node after 1 s | the last 16 s of 60 | none | 3.39 s | 3.00 s | after the load |

**The refusals.** The load brought five seconds' requests from C to A, which refused them at a twentieth of its capacity. The trace showed why. A gate takes an answer that comes after 200 ms as a sign that the leader is at its limit,
and then believes that the offered rate is all that it can do. Between sites an idle leader takes about that long. Promptness is now counted from the shortest recent wait.

**The late block.** In runs 4 and 5 a block came 1.3 s late as C returned. Our reading is that a validator which had just caught up was counted on to propose. It times the next block from when it fetched the last, so it was late by as much as that was.
Its peers now pass over it for two block times more. Run 6 had no late block, but neither had runs 2 and 3, so one run proves little.

**The target of 4 s is missed by a hair,** over a run of 100 s. Over only the 25 s it would be missed by more. Every wait over 2.8 s in run 6 was in the five seconds after the cut, when the load waited out its 5 s for C.
The backlog was then accepted within 0.7 s. No node can shorten that wait. We left the load as it is, and ran 7 only to see what a client like our Go client would get: its longest wait was 4.4 s.
There a block was also a second late at the cut, as it is when the proposer is cut off in its turn.

Two more runs of the rival gave no waits, since our script stopped them before their checks had ended.

## 200 readers

200 verifiers need some 60 cores at this rate, and we could not get the machines. So on the 46 cores that we had, 56 verifiers ran beside 147 readers that download and check every block and replay nothing.
They shared machines with the sequencers and the load, there were 20,000 accounts, and the load compared a twentieth of its usual sample of accounts.

Over 60 s, blocks came every 2.001 s and at most 2.05 s apart. No verifier lagged more than two blocks, and every reader had each block within 1.9 s of a vote for it. Each validator sent 360 to 490 Mbit/s on under 0.3 cores.
Nothing was refused. p99 to `posted` was 2.57 s, and to `accepted` 0.88 s, which we put down to the sequencers' crowded machines.

We also tried 200 full verifiers at 10,000 a second. Their machines were overloaded, one by a build of ours too, and our script stopped the load before it reported. The validators counted one extra round, as in most calm runs, and the run shows no more than that.
