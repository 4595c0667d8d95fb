# One budget for clients

## The problem

Each role had limits of its own, added one attack at a time: a cap on connections, a count of upload bytes on validators, a queue for reads on
verifiers. Trying other systems' public bugs against release b792e2f showed what they missed. One 1 MB gzip request to gRPC reflection took
4.6 to 5.2 GB on every role. 22 connections of unread downloads exhausted a validator's descriptors. Unfinished uploads filled the shared
256 MiB, so chunks were refused. Worst, idle connections filled every validator's port, a restarted defender could not get back in, and a
false root became final after no moves.

These are one kind of fault. A limit on a total keeps the node alive, but hands the whole total to whoever comes first.

## Options

| option | why not |
| --- | --- |
| A fixed limit for each address | It must be small to matter, and then one office, proxy or load generator cannot use an idle node. |
| Timeouts alone | The stranger connects again. |
| A second port for stakers and peers | The stranger connects to it. Whoever is in the port's queue has proved nothing yet. |
| Client certificates | They need TLS, which devnets and some proxies lack, and the key is known only after a handshake that is itself queued. |
| Max-min shares, taken back by closing connections | Chosen. Idle room is anyone's, and a newcomer is under its share by definition. |

A full port accepts the new connection and closes another. That is what lets a defender in before it has proved anything: the victim is the
quietest of 32 drawn at random, so a connection that is milliseconds old is almost never chosen.

## The pass

The first draft signed a node's nonce. A faulty validator can fetch an honest one's nonce and offer it as its own, and then spend the
defender's share there. Signing the host that was dialled has no such relay, and needs no clock or round trip. A stolen pass lands in a share
of its own. A key may have eight, or its owner could mint shares.

## What Go's HTTP/2 server hides

Reading its source turned up three costs that no handler sees.

- A request's body is buffered, up to the connection's window, whether or not the handler reads it. It is estimated as bytes read from the socket less bytes read by handlers.
- The last 4 KiB of an answer are flushed after the handler returns. A client that gives no window keeps that goroutine for ever, even for a refusal. The meter flushes first.
- The buffer for frames grows to the largest frame announced, 1 MiB by default, and stays. It is now 32 KiB.

## A wrong guess

At first a client over its share was refused on any connection that held over 1 MiB. The test of a defender that shares its address with the
flood failed: a round of 511 moves is nine requests at once. The rule now looks at the call, which keeps the older promise that requests of
128 KiB get in. Allowing eight such calls on a connection failed for the same reason, so it is 64.

## Measured

`quayside chaos --faults flood --seed 2`, on a busy 32-core Zen 5 with 200 ms blocks and 1,000 operations a second: 151,479 hostile connections in 22 s.
No node grew by more than 535 MiB, the slowest honest read took 191 ms, the restarted defender won, and the audit passed.

## Stakers who are rich

A later reading of the game found that a pool of their own is not enough. An attacker can have 8,192 staked keys connected, or pass one bond from key to key.
If each sends 1,024 signatures to check, for 32 Mbit/s in all, a defender's turn comes once in about 200 s (calculated). Serving the least busy key first fails too,
since the defender is the busiest. But the rules say how many moves each key has due, and bound their sum. So that is each key's allowance in the stakers' queue.
