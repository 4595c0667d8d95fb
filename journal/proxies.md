# Rate limits, proxies and object stores

**Problem.** A model tester put nginx and a stand-in for S3 around 0.4.0. With 15 requests a second for five validators, a challenger that
was catching up got 3,682 empty probes through and none of its 3,687 real requests, and a false root became final. A chunk of 1.1 MB stopped
the exchange, feeds were silent, and two HTTP 500s passed for a damaged file.

## A move goes first

| option | verdict |
| --- | --- |
| Back off, and drop the probes | Needed, but not enough. A reader that is behind takes each token as it comes, and the move is only one more contender. |
| Learn the limit, and pace to it | Not built. A proxy does not say whether it counts requests or connections, or for one node or all, and one faulty validator's 429s could slow everything. |
| Stop all else until the move has gone | Not built. A challenger that four of five proxies turn away would never see a block through the fifth. |
| **Claims** | Chosen: `ledgerclient/gate.go`. |

A request that is turned away leaves a claim on its node. Those of lower rank wait while their own node has one, or more nodes than may lie
do. A block waits up to two block times for a play to its own node, and otherwise half of one; a poll waits two. (Half a block in both cases
lost the token to the reader in about one run in ten, at 2 requests a second.) Under a limit on requests at once, the wait for the next block holds the last place, so it
is withdrawn, once. Plays also got a queue of their own, and a retry carries the transactions themselves.

A roll call that has failed ranks just below a play. Without that, a verifier under a limit of one request at once never became ready.

Each case ran once, with nginx 1.31, five validators, 1 s blocks and a 60-block window, on two busy cores. The liar lost in all three.

| limit, for all five | blocks behind at the start | requests with transactions that passed | that were refused |
| --- | --- | --- | --- |
| 15 a second | over 60 | 35 | 75 |
| 5 a second | over 30 | 45 | 302 |
| one at once | over 20 | 21 | 76 |

Left as they were: redials on the peer ports, at fixed intervals, since no HTTP proxy can sit there. Not covered: a proxy that queues
requests for longer than their 5 s, and refuses none. A move then claims only once it has timed out.

## Large requests

Cutting every chunk under 1 MiB would have been three lines. It would not help a chunk that is already in the backlog, or a lower limit, and
it spends slots at high caps. So a chunk goes whole until a proxy says 413, and then in pieces for a minute. The sender names an upload at
random, since anyone who has seen the label could otherwise add to it. A move is under 9 KiB, and a client's request at most 960 KiB. Both
now shrink after a 413 too. Snapshots and proofs are answers, which no default limits.

## Object stores

S3's 500 means "try again", and is also all that a store says of an object that it has lost ([ER103](bugs/ER103-an-archives-faults-were-misjudged.md)). One answer cannot tell
them apart, so time does: a file is damaged once it has failed for 30 s while the store answers for another key. A restore never draws that
conclusion. The library's retries are off, because it repeats neither an upload from a pipe nor a body that is cut. A body with no length
that ended early also passed for a short file, and is now held to its `Content-Range`. `Content-MD5` costs one more pass over a file, for
buckets alone.

## Smaller things

- A proxy's 404 counted as a validator's verdict on a header, and its 410 as pruning. The gate now fails any refusal that names no chain.
- Spare memory is now the least that any control group above the process has left, with the page cache counted as free.
- `TCP_USER_TIMEOUT` also cuts a peer whose window stays full. Its one user gives up such a peer after the same 3 s anyway, so only the
  comment was wrong.
