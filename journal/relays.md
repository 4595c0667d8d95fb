# Relays

A verifier served 1,024 feeds and encoded each for itself. With 1,000 feeds of a busy market they fell silent for seconds, and `/readyz` still said ok.
Its book was 1 to 2 s old. The targets were 100,000 readers on 8 cores, a million messages a second, and 10 ms from an order to another client's book.

## The tap on the matching

These were weighed on paper.

| option | trouble |
| --- | --- |
| the leader's preview | it saves one hop, but recording events slows the goroutine that limits the whole chain |
| sample each book's top on a follower, and send differences | costs the same at any load, but grows with markets: 1,000 of them every 2 ms is more than a core |
| a relay runs the log itself | it then has state: gigabytes, and a snapshot to start from |
| **a follower's order events, which already give each level's new size** | needs a snapshot that is of one moment; chosen |

Copying the store for that snapshot takes hundreds of megabytes, and reading every book under one lock could delay a new leader.
So the tap copies one market for each taking of the lock. Changes are absolute, so playing the feed from before the first copy to after the last makes them agree.

## Our own, or centrifuge

[The patch](relays/centrifuge.patch), for 965ef1c after `go get github.com/centrifugal/centrifuge@v0.40.1`, keeps our sources and encoding, and gives connections and fan-out to the library.
It has no resuming, and its snapshots hold only for the benchmark. Both ran `bench feeds --connections 14000 --books 10000 --rate 5000` for 8 s, once each, with the relay on 8 cores.
The verifier's stream did not exist yet, so a stand-in sent tickers and no accounts' events.

| books for each reader | | messages a second | p50, p99 in ms | cores | MB |
| --- | --- | --- | --- | --- | --- |
| 1 | ours, on gorilla/websocket | 107,000 | 19, 44 | 2.0 | 352 |
| | centrifuge | 106,000 | 21, 59 | 2.3 | 511 |
| | centrifuge, `WriteDelay` 10 ms | 106,000 | 34, 85 | 2.8 | 484 |
| 12 | ours | 1,199,000 | 38, 119 | 2.7 | 450 |
| | centrifuge | 407,000 | 381, 685 | 5.4 | 684 |
| | centrifuge, `WriteDelay` 10 ms | 1,184,000 | 72, 214 | 6.5 | 683 |

With one book they are close, since a write costs 12 µs in the kernel here and little else counts. With many, ours queues a whole tick and only then wakes the writers,
so each reader costs one write. The library publishes a channel at a time, and can only wait and hope.
Its recovery goes by a broker's offsets, so resuming on any relay would have needed Redis, or our cursors on top. And each client would need its protocol.

gorilla/websocket was linked already, through CometBFT.

## What each change gained

| change | gain |
| --- | --- |
| JSON straight from the binary form, in place of decoding and protojson | 0.55 µs an event against 5.5, by `BenchmarkEncodeEvent`. A test holds the two to the same output. |
| writing frame headers ourselves | 0.33, 0.33 and 0.33 of a core against 0.37, 0.35 and 0.37, alternately, with 1,500 readers of 12 books |
| fetching the 64 blocks before a relay's start | With both relays killed, 2,000 readers took 13.4 s on 4 shared cores, at one call to the verifier for each channel. Now 14,000 take 6.5 s on 16, of which 4 s is the outage. The runs are not alike. |

## Writers, lanes and cohorts

With a goroutine for each reader, an `instant` reader waited behind a tick's 10,000 writes, since Go has no priorities: its p99 went from 14 ms to 72. And the last of those 10,000 books was 25 ms old when it left.

| change | why |
| --- | --- |
| one writer for each core but one, with two lanes that take turns | Go polls its sockets only on an idle core, or every 10 ms |
| a writer tries the socket beneath TLS, and is replaced if it must wait | a watchdog would cost each stalled reader a writer's millisecond, and a deadline breaks a TLS stream |
| ten cohorts for the paced books, 10 ms apart | spreading markets over time, in place of readers, would cost a reader of 12 books 12 writes |
| a block's channels are found in 31 shares | one goroutine spent 30 ms on that. `BenchmarkEncodeBlock` gave 72, 57 and 70 ms against 80, 81 and 89, alternately on saturated cores |

These runs had 14,000 readers, 10,000 with a book, and 8 cores for the relay. In all of them other work took about half of every core, or more.

| build | delivery p50, p99 in ms | order to book p50, p99 | MB |
| --- | --- | --- | --- |
| before | 31, 294; 34, 243; 45, 310 | 25, 130; 55, 198; 33, 256 | 526; 514; 523 |
| writers alone, at the busiest time | 62, 619 | 54, 396 | 455 |
| and cohorts | 5.7, 230; 4.9, 200; 9.3, 402 | 30, 196; 17, 152; 47, 209 | 413; 442; 397 |
| and shares | 12, 259; 8.4, 243 | 15, 158; 13, 72 | 412; 431 |

With 28 cores to itself, the build from before gave 15, 112 ms for delivery, 3.5, 61 ms from order to book, and 477 MB, in one run. [The new one's three](../docs/operators/relays.md#speed) came before and after it.
So the cohorts gain the median of delivery, and the writers 15 to 100 MB. **The p99 of delivery did not gain, and was worse in all three.** It is a block's, which must be encoded whole before its first write, and now on one core fewer.
From order to book, the p99 was better in two and the median worse in all. We suspect the probe, which shares a process with readers who are now woken every 10 ms, but have not shown that.
Encoding each part of a block as it arrives is the next thing to try. The relay waits about 160 ms for a block's parts anyway.

The build from before, on 16 cores in all, gave 15, 35 ms and 3.5, 14 ms with 100 readers. With 14,000, of whom 1,000 had an `instant` book, it gave 3.4, 104 ms and 13, 112 ms, at 287,000 messages a second.
In a profile the kernel has 57% of the relay's time, at 11 µs a write, and over half of that is the loopback's receiving side.

## Wrong guesses

- Delays first ran from a block's *first* part, and showed 160 ms at the median on an idle relay. That was the verifier making the other parts.
- A stall was first told only in the heartbeat, which has no order against a book's snapshot. A client could mark a good book stale. Each book now has `stalled` in its own channel.
- Pausing each node in turn showed a frozen follower leaving books stale for 3 s unannounced, and clients changing relay every few seconds while the ledger was halted.
- The client budget closes a quiet connection to admit a new one. So the crowd that a full relay was refusing pushed its readers out.
- The benchmark's readers decoded JSON as it came, on the cluster's cores. With that put off, and one ledger node in place of four, p99 fell from 236 and 196 ms to 141, and with 12 books from 236 to 119.

## What is not known

The machine's hard limit was 20,000 open files, so no run had over 14,000 readers. Each block wakes every reader, and 100,000 writes of 12 µs take 150 ms on 8 cores.
So we expect p99 to miss 100 ms there, unless a real network card costs less than loopback, where the sender also does the receiver's work. Batching writes with io_uring would save only the calls' entry.

TLS under load is untried, and so is any rate above 40,000 a second, with the tap's cost to a follower there.
