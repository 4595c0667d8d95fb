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
