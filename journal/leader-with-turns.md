# A leader that makes turns

Edition 2 dropped speculation, so the leader ran the rules on one core, and turns added their draws to that. It stopped at about 750,000 a second, under caps for a million.

Runs are `BenchmarkLeader -width 4 -work 6000000`, with 3 million accounts and 12 or 14 million transactions. Builds ran in turn, three times each, on an otherwise idle AMD EPYC with no AVX-512 IFMA.
The cores also hold the posted state's run, and both followers' logs.

| change | cores | before, thousands a second | after | processor µs each, before | after |
| --- | --- | --- | --- | --- | --- |
| another core writes each frame while the next runs | 8 | 684; 791; 754 | 821; 887; 881 | 4.8 to 6.1 | 4.6 to 5.1 |
| turns are tried on half the cores | 8 | 728; 820; 870 | **1,047; 1,148; 1,162** | 4.8 to 6.4 | 5.8 to 6.7 |
| the same, beside that run | 16 | 699; 773; 831 | **1,226; 1,323; 1,304** | 6.2 to 8.2 | 9.2 to 10.5 |

After the first, that one thread was 98% busy, and 93% of that was the rules. Two things gained nothing, in one pair of runs each on a busy machine:
not fetching a signer's balances again after its draw (885,000 and 853,000), and building with a profile (898,000 and 912,000). The thread waits for memory. So one core's roofline is under a million, and we had guessed 1.4.

## Each stage

From one profile of that build at 850,000 a second, on 8 busy cores. Each stage is one goroutine, so its roofline is its own time.

| stage | ns a transaction | so at most, a second |
| --- | --- | --- |
| trying turns on one core | 1,120 | 0.9 million |
| the posted state's run, with three helpers | 670 | 1.5 million |
| aggregating signatures and writing frames | 400 | 2.5 million |
| sequence numbers and tickets | 380 | 2.6 million |
| sending the log to a follower | 60 | 17 million |
| applying it, and hashing chunks | 50 | 20 million |

So the leader cannot pass a verifier's run of the same turns, which every sequencer also makes.

## Trying a turn on several cores

A verifier's tasks need to know the turn, and the leader chose it by running each transaction in order.

| option | trouble |
| --- | --- |
| one set of draws for a whole batch, and so few barriers | a maker that cancels and places all day would need a batch's turnover in spare funds |
| run the frame in parallel, and again in order if any draw is short | one poor trader in 256 makes every frame serial |
| **each shard puts off, at its draw, whatever may lack anything** | it cannot see what a cancel will free; chosen |

Only the last was built. It also cannot see who will be paid during the turn, so every draw must do without unposted credits, and not only those of accounts that the turn has paid.
A longer tail takes more of the block's span. So once an eighth of four frames is put off for funds, one core takes the next 256 frames, and the leader is as fast as it was before. Anybody can cause that, by sending an eighth of the traffic.

With the least margins, a transaction declared this much, in one run of 2 million each. The `1m` caps leave about 3.5 million beside the inbox.

| traffic | on one core | on several | so, a second at `1m` |
| --- | --- | --- | --- |
| `exchange` | 1.537 | 1.537 | the 1,050,000 that the signatures allow |
| `lean` | 1.736 | 1.766 | 990,000 |
| `tight` | 2.470 | 2.471 | 710,000 |
| `exchange`, with the hot skew | 3.647 | 3.646 | 480,000 |

The last is the hot *market*, with 70% of the orders. No sequencer can raise that.
