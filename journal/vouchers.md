# Vouchers

## The problem

A gateway is not trusted, since one forgery voids a frame of others' transactions ([SQ102](bugs/SQ102-a-stolen-gateway-key-voided-posted-payments.md)).
So the leader checked every signature again. At 400,000 a second that was [4 of its 6 cores](where-the-time-goes.md), and each follower had
over five idle. `trust_gateways` bought the cores back with the old risk.

## Who checks

These were weighed on paper, and only the last was built.

| option | trouble |
| --- | --- |
| a new role, the checker, between gateways and the leader | More machines, keys and alerts, while followers idle. All the trouble of the next row too. |
| gateways send jobs through followers, which pass them on | Jobs that take two paths overtake each other, and wait in the leader's slow parking. A job that a paused follower holds may yet be ordered, so sending it again turns refusals into `unknown`. |
| the gateway proves the keys' part of the sum, against a secret multiple of each key | The trusted work would fall by about two thirds, but the gateway's would double, each key needs a scalar multiplication first, and it is new cryptography. |
| **a follower gives the gateway a voucher, and the gateway goes to the leader as before** | One more round trip, and each transaction is sent twice. |

Asking has no effect, so a gateway can ask a second follower after 10 ms, and the order of jobs, their answers and failover are all as they were.

| choice | what lost, and why |
| --- | --- |
| an HMAC for each job, under a secret that only sequencers can fetch | A signature costs 50 µs to test, so it would have to cover a batch, and jobs are sent again one by one. GMAC is quicker, but its random nonces last for 2^32 jobs, or a few hours. |
| the secret follows from the node's key and the signing id | A random one needs its peers to notice each restart. The posting key is shared already, but can be rotated on one node at a time. |
| a voucher says nothing of revocations | It then stays true, and a follower needs only a table that grows, with no lock. The leader looks them up, as it did. |
| a follower says only that a batch has a forgery | A search costs up to 30 times a check. The gateway searches, and then checks first for a second. |
| the follower's check stands for the gateway's own | Two checks in a row cost twice the wait. The gateway only hashes, and finds each R's x, which is quick to test. |

A stolen key's own load is bounded too. A link holds 256 jobs that wait to be judged, where it held 131,072. All of a key's links share half the
cores, and rest after a forgery. The number of its links has no limit, so it can still use up a sequencer's memory.

## The limit

A signature that follows Zipf's law among 3 million keys needs a hash, a square root for R, and about 25 to 60 additions of points. The fewest are in
the largest batches, and two thirds are for the key, whose scalar has 253 bits where R's has 63. With IFMA on a Xeon that is about
0.1 + 0.55 + 0.6 µs at best. Two checks pay it twice, and take the key's root as well. With vouchers the gateway pays the root, and a follower the sum.

Shorter scalars for keys gain nothing: a random weight z with z·h short needs 316 bits between them, as now. Four stored multiples of each key would
save about 30% of a small batch, for 256 bytes a key. Neither was built.

## What each change gained

```sh
quayside bench cluster --accounts 3000000 --rate 400000 --duration 16s --gateways 4 --verifiers 1 --connections 24
```

All ran on one quiet AMD EPYC of 32 cores with no IFMA, three times each and in turn. No answer was wrong.

### Vouchers, with 3 ms of gathering

| | leader's cores | each follower's | each gateway's | `accepted`, median | p99 | cores withheld |
| --- | --- | --- | --- | --- | --- | --- |
| before | 6.1; 6.1; 6.1 | 1.6; 1.4; 1.4 | 2.1; 1.9; 1.9 | 89; 25; 22 ms | never served; 129; 131 | 0.8; 0.1; 0 |
| after | 2.6; 2.6; 2.6 | 2.9; 2.8; 2.8 | 1.2; 1.1; 1.1 | 18; 18; 17 | 84; 110; 217 | 0.3; 0; 0 |

The leader's `recheck` fell from 4.2 goroutines to 0.1. The p99 did not clearly move. The first run before gave up 213,105, and no other gave up any.

### Gathering

On separate machines a gateway at 100,000 a second checked about 50 at a time, going by the share of its doublings in a profile. Now a batch waits in
proportion to the size of the last. These runs took 10 s, with timers put into the gateway. Cells are the range of the runs that had
under 0.4 cores withheld: three for the first row, and two for the rest.

| longest wait | batch, median | a follower's `vouch` | a gateway's cores | arrival to leaving the gateway: median; p99 |
| --- | --- | --- | --- | --- |
| none | 122 to 142 | 1.59 to 1.63 | 1.28 to 1.34 | 3.1 to 3.3; 12 to 16 ms |
| **2 ms** | 225 to 230 | 1.27 to 1.29 | 1.22 to 1.27 | 4.1 to 4.3; 13 to 15 |
| 3 ms | 342 to 353 | 1.15 to 1.23 | 1.20 to 1.23 | 5.6 to 5.7; 14 to 15 |
| 3 ms, and one flush | 338 to 353 | 1.18 to 1.29 | 1.18 to 1.21 | 5.5 to 5.6; 14 to 18 |

The other runs, with 0.7 to 3.3 cores withheld, had a p99 of 15 to 29 ms. The row for 2 ms is of a later commit, with other work on the leader.

The last row [sends a stream's ready answers in one write](vouchers/one-flush.patch). We expected a sixth of a gateway's time, and it saved 2%, so it was left out.

### The sum

Eight buckets shared a vector and waited for the fullest, and each bucket cost two more additions. Now each lane has a window, and keeps one running
sum. `BenchmarkBatch` and `BenchmarkRun` on a busy Xeon, in µs a signature, as the best of eight runs in turn:

| | IFMA, before | after | AVX2, before | after |
| --- | --- | --- | --- | --- |
| a follower's 128 | 3.49 | 2.73 | 5.68 | 4.20 |
| 512 | 2.09 | 1.72 | 3.57 | 2.89 |
| 2,048 | 1.44 | 1.31 | 2.46 | 2.16 |
| a verifier's 16,384 | 2.02 | 2.03 | 3.53 | 3.42 |
| forged frames of 32; of 12 | 10.2; 17.6 | 8.3; 13.5 | 17.0; 27.1 | 12.7; 18.8 |

We expected 17% of a verifier's sum, and it gained nothing: its buckets were already even, and the notes miss the cache. Two thirds of its check are
in the kernels that add and square. Trails of 24 rows, and a cost of 3 for a bucket, changed nothing. A challenger's trial of its machine is a short
sum, so its stated time fell from 330 µs to 275.

## Under faults

A cluster of release 0.4.0 with `trust_gateways` took 30,000 a second while its gateways and sequencers were upgraded in turn. None was given up or unknown.
A follower was then paused for 3 s, and killed. No second around those had a p99 over 37 ms, on six cores of a busy machine. `chaos --gateways 2 --rate 12000`
held every promise that it exercised, with the leader and followers killed and paused. Each was one run.

A follower that had just started gave no vouchers until it had expanded its keys, which took one core 4 s, and those batches fell to the leader. It now declines meanwhile.

## What stands in the way

- **The p99 to `accepted` is 49 to 82 ms, and not 20.** After the first two seconds, the gateway and the voucher take 13 to 16 ms at p99, and the leader 25 to 47.
  A voucher takes 2 ms at the median and 9 at p99. All roles shared the cores, and we did not find what holds up those batches.
- **Two million a second was not run.** By the benchmark, two followers' eight cores check 4.6 million in batches of 512 with IFMA, and 2.8 without. In a cluster a
  signature took twice the benchmark's time. The leader's notary takes what they cannot. A notary with no log would need only keys and a seal, and was not built.
- A gateway spends three quarters of its time outside signatures. Most of that follows the number of requests, in `net/http`'s HTTP/2 and the scheduler.
