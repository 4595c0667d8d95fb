# Gateways

A sequencer spent more on clients than on anything else, and the leader had to take a third of them. No added machine helped.
A gateway is the client-facing half of a sequencer, alone in a process: the same `front`, `intake` and `relay`.

## How a node that runs nothing gets keys

The gate needs each key's bytes, whether it is revoked, and its next number (a spent number must still get `used`).

| option | trouble |
| --- | --- |
| follow the ledger and run the rules, as a sequencer does | 85 MB and half a core for each block at a million a second, a checkpoint, and a snapshot to start from, on every gateway |
| follow the ledger and pick out the operations on keys | whether `open_account` succeeds depends on funds, so indexes cannot be known without running everything |
| ask a sequencer for each key when it is first seen | a round trip on most requests of a Zipf load's tail, and a stranger can force one for every request |
| a feed of new keys and of revocations | sequencers record no events, so revocations need a new hook in the executor; a gateway that lags accepts a revoked key |
| **copy only the public keys, and have the leader look up revocations** | one more cell read for each operation on the leader, off its ordering thread; chosen |

These were weighed on paper. With the last, all that a gateway holds is either immutable or a posted mark, so being stale cannot make it wrong.
One exception turned up while writing the docs: a cluster restored from a backup may give its last key indexes to other keys. Such a cluster
always has a new log id, so a gateway drops its keys when the id changes.

The leader's look-up takes the posted state's lock, which a running block gives up once a frame. One job for each turn would have held a link of single
requests to a few thousand a second, so the `Screen` takes all waiting jobs under one lock.

News is pulled, one message at a time, from all three sequencers. Following only the leader would be less traffic, but a frozen leader would then
be noticed by a timeout, where the followers know of the next one within 20 ms of its election.

## Overload fed itself

The first run on separate machines offered 1,000,000 a second to a leader that could order 530,000. Nothing measured the leader's *queue*: the backlog was not full,
and the lanes' limits were in bytes, raised fourfold by any 150 ms of silence. Waits passed 1.8 s, so answers were `unknown`, clients sent again, and the leader spent
itself on repeats: 53 million unknown answers, and 20 s to `posted` at the median.

To reproduce it, three sequencers shared one core of an 8-core Zen 5 virtual machine, behind two gateways, offered 300,000 a second for 20 s. One run each:

| gate | served a second | unknown | refused | median to `posted` |
| --- | --- | --- | --- | --- |
| limits in bytes only | 86,000 | 14.4 million | 0.6 million | 27.6 s |
| queue over pace, ignored for its first 200 ms | 122,000 | 4.0 million | 4.2 million | 11.7 s |
| counted from the last job answered, with what awaits its check | 125,000 | 2.1 million | 5.4 million | 9.6 s |
| the pace followed slowly both ways, chosen; the sequencers had also got faster | 168,000 | 0.2 million | 2.5 million | 3.4 s |

The median includes the time that arrivals waited in the load itself, whose streams hold 65,536 each.

- *A limit on the age of the oldest job* was rejected on paper. It reacts a whole wait late, and one transaction that waits for a missing number would trip it.
- *Ignoring the queue while answers are prompt* was meant to discount such transactions. But clients come back in bursts, and 200 ms let in three seconds' work.
  Now the queue is what follows the last job answered, and the gate sends a question of its own to move that point when nobody else gets in.
- *Following rises in pace quickly* was wrong. A log of the estimate showed the leader's pace swinging between 20,000 and 280,000 within one block time, and the estimate
  sitting at 240,000 over a mean of 70,000.

## One gateway against four

Single requests, with each gateway held to one core of an 8-core Zen 5 virtual machine, and the load and all other nodes on four more. One run each:
one gateway served 14,300 a second over 2,000 connections, and four served 35,800 over 8,000. That is 2.5 times, with the whole machine busy and the load taking 2.3 of its four cores,
so it is a floor and not the gateways' limit. The leader took 0.45 and 0.52 of a core.

## What admission costs

`BenchmarkAdmission` runs a gateway, a client and a leader that accepts everything, in one process on 4 busy Zen 5 cores. Figures are for all three, in two runs each.

| change | processor time for an operation |
| --- | --- |
| streams, batches of 512 signatures | 5.3, 5.5 µs |
| 2,048, chosen | 4.0, 4.6 µs |
| 4,096 | 4.1, 3.8 µs; twice the wait for a batch |
| single requests, collector at 40% as on other nodes | 165, 160 µs |
| at Go's 100%, chosen | 141, 138 µs |
| at 200% | 135, 126 µs; a flood could triple the memory |

Signatures were half of the stream's cost. Decoding requests was 3% and encoding receipts 2%, so no codec was written by hand.
Loading the share counters before adding to them took that step from 200 to 130 ns. A single request is mostly system calls and `net/http`: 148 allocations, with the client's.

## Under faults

`chaos --gateways` passed its audit with gateways killed, paused, cut off and crash-looped, alone and with the leader. The `flood` fault is close to its limit with them on one
8-core machine, since it floods two more ports from the same cores. Posting paused for 8.2 s in one run, against a limit of 8, and for 6.1 s in a later one; with no gateways it was 4.4 s.
Blocks of 200 ms took 0.8 to 1.2 s in all three, so the wait was the ledger's. Nothing was changed for it.

Pausing a leader showed a fault in the load itself. A sender that gave up on a stream waited for its writer, and an HTTP/2 write that waits for the window ignores its context.
So the load reported the whole pause as its longest wait, though a new leader had been ready after half a second.

## The storm, with gateways

`chaos --seed 106 --gateways 2 --window 150 --faults storm --hold 30s` failed on that machine, with one election and 1.97% of attempts over 2 s, against limits of none and 1%.
Every audited promise held, and the same seed with no gateways passed. Two guesses were wrong. A gateway paces reads and handshakes with a sequencer's own code.
And the quicker election never ran: each time the leader stood down first, by its lease.

A second run failed too, and was profiled. Once the stall was refused as `UNAVAILABLE`, 1% of the eight cores was idle. TLS handshakes were a third of all samples,
at both ends, and each sequencer got 0.8 of a core. Nothing was slowing the crowd:

- Half of it ignores advice, and reconnected as fast as the machine could refuse it.
- Advice grew only past 1,000 refusals a second at one node. The machine made about 3,000 reconnections a second. Three nodes reach that limit, and five do not.
- Turns for handshakes and paced reads order the work within a process. They do not make it less.

So a refusal for want of a ledger now joins a second line, which moves at 64 a second for each core, and its answer is held for as long as that line is, up to 1.5 s.
Every client waits for its answer, and a waiting call takes no processor. The time counts from a new connection's opening, so a slow handshake is not added to it.
In `crowd_test.go`, 100 clients that never wait made 4,982 connections in 2 s before, and 352 after.

Each row is one run, on one of two 8-core Zen 5 virtual machines. Idle time is the range of 4 s samples while the crowd was refused.

| answers | machine | seed | reconnections | idle | over 2 s | elections | all served after |
| --- | --- | --- | --- | --- | --- | --- | --- |
| at once | A | 106 | 66,685 | | 1.97% | 1 | 4.3 s |
| at once, under `perf` | A | 106 | 58,100 | 1% | 5.09% | 2 | 5.5 s |
| held | A | 106 | 42,595 | 8 to 20% | 0.19% | 0 | 8.8 s |
| held | A | 25891 | 43,302 | 6 to 11% | 0.13% | 0 | 9.3 s |
| held | A | 24172 | 42,102 | 4 to 11% | 0.43% | 0 | 9.2 s |
| held | B | 106 | 43,602 | 12 to 20% | 0.09% | 0 | 8.4 s |
| held | B | 30181 | 42,758 | 15 to 29% | 0.00% | 0 | 7.8 s |
| held | B | 2205 | 43,082 | 15 to 29% | 0.00% | 0 | 7.8 s |
| held, no gateways | B | 106 | 42,871 | | 0.00% | 0 | 8.1 s |

The cost is a later return, since advice is longer. The slack is small: with seed 25891 the leader still missed one follower once, and a crowd twice as large would fill these cores again.
Three other cures were rejected on paper. A longer lease slows every real failover. Another refusal code changes the API. Holding refusals for want of a leader
delays clients that another node could serve. The storm has not been run with gateways on machines of their own.

## On separate machines

`load --single`, over TLS, on AMD EPYC virtual machines. Gateways had four of 8 cores, and so had the load. The sequencers and validators shared three of 4 cores.
Links were tunnels, which took 1 to 1.7 cores of each busy machine. A process could open only 20,000 files, so for 100,000 connections each machine ran two gateways or two shards.
Each row is one run, offered more than it served, so its waits are those of a growing queue. None had a wrong answer.

| gateways | connections | offered | served a second | cores of a gateway's machine, with its tunnel |
| --- | --- | --- | --- | --- |
| one, held to 2 cores | 4,000 | 40,000 | 21,800 | 2.9 |
| four, each held to 2 cores | 16,000 | 160,000 | 77,200, which is **3.5 times** | 2.9 |
| eight | 100,000 | 200,000 | 125,000 | 6.1 |
| eight, with `GOMAXPROCS` 4 and the cure below | 100,000 | 200,000 | **152,000** | 7.0 |

In the third row requests queued while a quarter of each machine was idle. Paced reads wait in a line, and each woke the next. The one that was woken then waited for the first to finish its request,
so the line moved at the speed of one core. One goroutine now lets in as many as there is room for. We changed `GOMAXPROCS` and moved the verifier off a gateway's machine in the same run, so the gain is not all proved to be that.

**200,000 was not reached.** The machines were then 88% busy, at 38,000 a second each, and we could get no more of them. By that figure it takes six. The leader used under 1.7 cores.
A gateway's profile is flat: signatures are 4%, the collector 4%, and the rest is `net/http`, TLS, Connect and the kernel.
