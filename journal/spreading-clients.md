# Passing clients on, and the hot account

On [separate machines](final-runs.md) a flood left one gateway with twice its share for good, and one hot account held the cluster to 676,000 a second.
`BenchmarkRecovery` showed both on one machine: after a surge, the gateway with the hot account's stream was still refusing when the run ended.

## Passing clients on

| option | trouble |
| --- | --- |
| refuse as `UNAVAILABLE`, which every client already heeds | it refuses what could be served, and only once the node is full |
| a client asks two nodes how busy they are | a call more for every client, whether or not any node is busy |
| the node names an idle one | it does not know the addresses that its clients use, and all would go to one place |
| **a flag on an ordinary answer, and the client takes the next in its own list** | a client may need a second move; chosen |

These were weighed on paper. We first meant to measure a node by its processor time. But where tunnels or the kernel take a third of the cores, a full node shows 67%.
So it samples how many goroutines are running or ready to. A node passes nobody on unless another has room, which keeps [a storm](storm.md) from gaining reconnections.

## The hot stream

The study blamed the stream's window of 65,536, which is 205 ms of that account. There was a second cause. After any refusal a sender waits, and then has arrears.
It sent them at once, they filled half the queue for signature checks, and the heaviest key was refused again. One stream alone, sending a million as fast as it could to an idle gateway of 4 cores, had 12,288 refused.
A larger window would have made that worse. So a stream now waits for its own checks once the queue is a quarter full. The same burst then had none refused, in the same 1.3 s, and the window is four times as large.

A stream that has just moved starts in the slower lane for new connections, and its later requests could overtake its first. It now waits for each check until it is proven.

## Recovery

Each row is one run of `BenchmarkRecovery`, on a shared 32-core AMD EPYC machine that other work kept full. One account sends 40% of the steady load. Times are from the surge's end until no request is refused or waits a second.

| build | the limit | steady, and surge | for | served in the surge | streams | heaviest Go client | other Go clients |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | two gateways of one core | 200,000; 400,000 | 30 s | 289,000 | **not in 25 s** | 0 s | 1.4 s |
| passing clients on | the same | the same | 30 s | 375,000 | 1 s | 0 s | 0 s |
| and the stream's changes | the `110k` caps | 85,000; 100,000 | 40 s | 93,000 | 2 s | 0.5 s | 0 s |
| the same | the same | the same | 3 minutes | 104,000 | 0 s | 0 s | 0 s |
| the same | sequencers of one core | 100,000; 400,000 | 2 minutes | 131,000 | 1 s | 3.9 s | 7.5 s |

The first two rows had 16 cores, and the others 5. The 7.5 s is probably a client that slept on its advice, which can be 6 s, and which the clients stretched by up to as much again. That alone could pass 10 s, so they now add at most one.

### Again, on release 0.3.0

These had two gateways and the `110k` caps, on 8 cores of a machine whose load average was over 200. Each surge offered 200,000 more, and 500 clients that reconnect each second.

| seed | cores of a sequencer; a gateway | steady | for | served in the surge | streams | heaviest Go client | other Go clients |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4417 | 2; 1 | 30,000 | 2 minutes | 71,000 | 6 s | **not in 25 s** | **not in 25 s** |
| 4417 | the same | the same | 1 minute | 110,000 | 1 s | 1.3 s | 0.4 s |
| 4417 | the same | the same | 2 minutes | 110,000 | 1 s | 0 s | 0 s |
| 90210 | the same | the same | 2 minutes | 105,000 | 1 s | 0 s | 0 s |
| 7301 | 8; 2 | 50,000 | 3 minutes | 96,000 | 5 s | 0.4 s | 0 s |

**We have not explained the first row.** It says that the heaviest client and at least one other had a call of over a second open when the run ended. The benchmark keeps only each client's last slow call, so a stall at the end and a client that never recovered look alike.
A compiler and another cluster shared its cores. The other rows logged every slow call, to find the cause, and none came more than 3 s after the surge.
One more run of seed 4417, on three shared cores with 3,000 steady and 100,000 more for 30 s, did not show it either. Streams took 2 s, the heaviest client 1.4 s and the others 4.6 s.

`chaos --gateways 2` passed `overload` twice with seed 148401703, once as a gateway was killed. A storm of 2,000 clients passed with seed 2773096530, and all were served 3.6 s after a stall of 20 s.
With seed 3945650288 all were served after 5.7 s, but it failed on 2.17% of attempts that took over 2 s, with a load average over 300. That run also named `overload`, which cannot fill the real caps that a storm keeps, so `chaos` now refuses the pair.
