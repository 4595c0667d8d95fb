# The load generator

It has to keep to a schedule while the cluster refuses, loses answers and changes leader, and still account for every
request. The difficulty is sequence numbers: a key cannot skip one, so a refused transaction cannot simply be dropped.

| what to do with a refusal | trouble |
| --- | --- |
| resend until accepted | under overload the backlog is served after the run, and the offered rate is reported as achieved |
| drop it, and sign the key's later transactions again | the traffic's model (which orders rest, and their ids) would have to roll back too |
| **end the request, and give its signed bytes to the next arrival** | none found; chosen |

These were weighed on paper. With the third, an overload refusal ends a request, which counts as the slowest. The
offered rate stays up, and memory stays bounded since no new transaction is signed while spare ones wait. Refusals for
want of a leader, and unknown answers, are resent with their first due time, as a client would. A transaction that was
ever in doubt is never given up, since a later refusal says nothing of an earlier attempt. `ops_per_s` divides by the
time of the last acceptance when that is past the duration, so draining a backlog cannot pass for throughput.

## Money adds up

Reading 3 million accounts through the API would take minutes. The load instead follows the ledger and runs the rules
on the posted frames, with no signature checks and no hashing. At the end, escrow must equal those balances plus unpaid
withdrawals and waiting deposits, and each verifier must agree on a sample of about 300 accounts. This shares the rules
with the nodes, so it finds lost, repeated and misread data and broken conservation, but not a wrong rule.

## Its cost

Offering 200,000 a second at 3 million accounts, of which a busy machine served 140,000, the load process used 1.5 cores
and 1.6 GB. Most of the memory is its own books and the population's keys. No run has yet lasted an hour.

In that run, 773,000 of 1,093,000 refusals were sequence gaps behind an overload refusal of the same key. So a sender
waits for all of its answers before it goes on, and treats those gaps as part of the overload.

## The checker can fail

A unit test damages a good record in ten ways, one for each promise that the tally checks, and expects each to be named.

## Offering a million

| part | before | after | how |
| --- | --- | --- | --- |
| the tally, on its one thread | 1.6 µs | 0.19 µs | ids are hashed by the senders; requests wait in a ring for each sender, in place of one map |
| signing | 1.6 µs | 1.4 µs, before the clock starts | a key's secret is kept; signed bytes wait on a tape with no pointers |
| its own replay, and the feed of outcomes | | unchanged | every shard still makes every check |

The first figures are from a busy machine, and the second from an 8-core Zen 5 virtual machine. Offering 200,000 a second there, the whole process took 0.74 of a core.
Sharding the tally over threads was the other plan. It was not needed, and ticket order across senders would have had to be checked apart.
The ring works because a sender's transactions are posted in the order made, except after a refusal; only those go to a map.

For single requests, `http.Transport` gave each connection two more goroutines and each request two writes, and the load cost as much as the gateway that it
was measuring (180 µs each). It now writes each request at once on its own connection.

The hot account has one key, and so one stream. Giving it a key for each shard would have changed the opening state, and with it the comparison with earlier releases.
So the first shard sends all of its 40%. With payments of up to 500 USD flowing one way, it would have run dry in 70 s of transfers; hot payments are up to 5 USD.
