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

## Trying a turn on several cores

A verifier's tasks need to know the turn, and the leader chose it by running each transaction in order.

| option | trouble |
| --- | --- |
| one set of draws for a whole batch, and so few barriers | a maker that cancels and places all day would need a batch's turnover in spare funds |
| run the frame in parallel, and again in order if any draw is short | one poor trader in 256 makes every frame serial |
| **each shard puts off, at its draw, whatever may lack anything** | it cannot see what a cancel will free; chosen |

Only the last was built. It also cannot see who will be paid during the turn, so every draw must do without unposted credits, and not only those of accounts that the turn has paid.
A longer tail takes more of the block's span. So once an eighth of four frames is put off for funds, one core takes the next 256 frames, and the leader is as fast as it was before. Anybody can cause that, by sending an eighth of the traffic.
