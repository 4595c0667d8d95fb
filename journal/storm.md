# A stall of the ledger, and the storm that follows

After a 30 s stall of the ledger, clients' retries and reconnections cost the sequencers their leader, and attempts went unanswered. It had been seen only on
machines whose links dropped packets, so the network was a suspect. It is not needed: the storm reproduces on loopback.

`quayside chaos --faults storm --seed 2 --accounts 20000 --block-time 1s --window 100 --hold 30s --ledger 4` runs 10,000 clients, each with a TLS connection and a transfer every 250 ms.
They reconnect after `UNAVAILABLE`, and half of them ignore the advice to wait. Each row is one run, on a 32-core host that was busy with other work, so the waits are only indicative.

| sequencers | cores each | host's load | terms lost | attempts over 2 s | all served after |
| --- | --- | --- | --- | --- | --- |
| as they were; the clients had only 4 cores too | 4 | 13 to 48 | 15 | 25.6% | 26.9 s |
| deadlines, repeated refusals, growing advice | 4 | 35 to 41 | 0 | 0.07% | 8.7 s |
| the same | 2 | 90 | 2 | 10.2% | 9.1 s |
| and paced reads | 2 | 83 | 0 | 6.0% | 9.2 s |

## What fed it

- **A refusal cost a whole acceptance.** A follower leaves the ledger to the leader, so each attempt had its signature checked, crossed to the leader, and waited for a synced Raft
  entry, only to be refused. A gate now repeats that refusal for 250 ms.
- **Every client was told the same wait.** For a single transfer, HTTP is most of the cost, so refusing cannot be far cheaper than serving, and only fewer attempts help. The first
  cure was a controller that scaled the wait by the rate of refusals. In a simulated crowd it oscillated, to over twice its target, since its effect comes a whole wait later. Giving each
  refused client the next place in a line has no feedback, and needs no goroutine.
- **Go's scheduler has no priorities.** A heartbeat is several goroutine steps at each end, and each waits behind every request that is ready to run. Longer timeouts would
  slow every real failover, and Raft's lease cannot be changed while it runs. So reads from clients now wait in a line while over 64 goroutines a core are runnable.

The 2 s limit runs from when a request is read. A node with too little processor still makes clients wait before that, as the last two rows show. Only more machines cure that.

## Stopping

With 400 connections of single requests, SIGTERM to a follower left 134 attempts unknown. Letting calls in progress finish still left 133, one for each connection: each client's next
request met its connection as it closed. Refusing as `UNAVAILABLE` until the clients have gone, and closing the port only then, left none.

## False gaps

A transaction that was ahead of its turn waited 250 ms, and once a number had been waited for in vain, nothing waited for it again. So when a client sent the missing numbers again
over several connections, any that overtook the first was refused at once, and made the next gap. The wait is now 1 s, and a number counts as abandoned only 2 s after it was first missed.
The cost is that a true gap holds up the answers behind it on a stream for longer.

## The tool's share, and the nodes'

[The closing check](closing-check.md) failed seeds 91016 and 91003 on one 8-core machine. Two of its runs gave up, and their audits found acceptances that were never posted.

**Nothing was lost.** We ran seed 91003 again, unchanged but for [a restart after the audit](closing-check/restart-after-abort.patch). It gave up likewise, with POST-2, POST-5 and POST-7 broken.
Then every node was started again on its disk, and the same calls were judged against the longer ledger. POST-2 and POST-7 held. POST-5 did not, since the load had been stopped with 201,095 unknown answers
that it had not settled. The first two runs' disks were gone, and POST-6, which one of them also flagged, did not recur.
A run that gives up now lets the backlog be posted first, and a storm that does not end is a failure and no longer stops the run.

**The test was wrong in two ways.** Its clients shared a Go scheduler with the proxies that carry heartbeats. And 10,000 of them need more processor than the machine had, so they measured their own queues:
a reconnection costs the client more than it does the node. They now have a process of their own, and can be shared among machines. Their number, pace, seeds and manners, and all four limits, are as they were.
Their collector runs at 400%, and each shard must meet the limits alone.

On separate machines each sequencer had an 8-core AMD EPYC virtual machine and `GOMAXPROCS` 4, links had no proxies, and the stall lasted 30 s. The first row is seed 91003's own command, which stalls for 12 s. Each row is one run.

| seed | load | clients | attempts | reconnections | elections | over 2 s | no answer | all served after |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 91003 | 20,000 | in their own process, on the nodes' 8 cores | 233,452 | 126,746 | 1 | 71.48% | 12,491 | 65.1 s |
| 91003 | 20,000 | on one machine of their own, with the load | 345,494 | 63,874 | 0 | 11.20% | 0 | 12.6 s |
| 91003 | 20,000 | on three | 782,020 | 82,089 | 0 | 0.00% | 0 | 9.0 s |
| 91016 | 1,000 | on three | 772,312 | 81,602 | 0 | 0.00% | 0 | 8.8 s |
| 40417, new | 20,000 | on three | 766,360 | 83,388 | 0 | 0.00% | 0 | 9.1 s |

In the first row the clients took 3.6 cores and each sequencer 0.9. In the second, their machine was 86% busy and answers took 0.5 s before the ledger had stalled, while the sequencers used 1.3 to 2 cores.
On three machines they took 12 to 14 cores with the tunnels, and each sequencer 2 to 2.8.

Two changes to the system came between the second row and the third, and we did not measure them apart from the machines. Our clients resume their TLS sessions.
And a handshake waits 1 s for its turn, where it waited 2. That is when its client gives up, so a crowded node could spend every turn on someone who was leaving.
The last row also has [paced reads in batches](gateways.md#on-separate-machines).

The audit held in full in the first, second and last rows. In the other two it held for the later shards, and the first shard was stopped before its batch was final.
In the last row 10% of the load was refused as `OVERLOADED`. We take that to be when it sent what the stall had held up, all at once.

**On one 8-core machine both seeds still fail,** with all of these changes, though with no election. Seed 91016 had 22.73% over 2 s and 8 attempts unanswered, and served all after 11.1 s.
Seed 91003 had 63.69% and 15,949, and one client was still unserved after two minutes. There the storm outlasts the stall: a client that fails reconnects at once, and reconnections fill the machine.
We did not find why those attempts got no answer. So a node whose own cores are filled by handshakes has not been shown to recover.

A stalled ledger could be answered with a code that does not send clients to another node. We kept `UNAVAILABLE`: programs rely on it, and clients reconnect for other reasons too.

## Again, on three shared cores

Seed 91003 was run with 4,000 clients and a load of 2,000, all on three cores that other work also used. It failed likewise: 43.27% over 2 s, one attempt unanswered, and all served after 29.3 s.
There was no election, and no promise of the audit was broken.

**The nodes waited for a core, and we found nothing else.** No port's queue overflowed. In a second run each sequencer got 0.4 of a core, while three of its four threads stood in the kernel's run queue, and so did the clients' process.
Of 2,200 to 2,600 goroutines in each, 800 to 1,100 were ready to run, at most 57 awaited the leader, and at most 25 a turn to read or to shake hands.
In the one that we sorted, nearly all that were ready had just been woken by a socket. The pacer comes after the read, so it does not hold those back. Nothing was changed, and the storm still fails on a machine that small.

Overload did the same there. With 150,000 a second offered and the load on the same cores, 4.2 million attempts ended `unknown`, which is what a node answers when a request is not done in time, and a killed sequencer took 20.8 s to be ready.
The load found none unaccounted for. That run was stopped before its audit, and we did not measure what it waited for.

We tried to make it a test by giving everything one core, with 3,000 clients and a load of 200. It failed as surely: 2,626 clients were unserved after two minutes, with four elections.
That took 7.5 minutes and rests on starving the machine, so it is not in the suite. The README lists the fault with its command.

## Clients that give up after a second

The storm above has clients that wait 10 s. With 5,000 that wait 1 s, a sequencer on one core served nobody after a stall, for as long as they stayed
([SQ940](bugs/SQ940-a-crowd-that-gave-up-kept-a-sequencer-at-zero.md)). Each has a TLS connection and an address, and they send 3,000 payments a second in all, which takes 0.7 to 0.85 of the core.
Each row is one run on a busy Xeon host that withheld nothing. A *freeze* stops the sequencer for 3 s, so that most clients give up at once. It needs no stall and no hold.

| the node | after a stall of 30 s | after a freeze |
| --- | --- | --- |
| as it was | 0 a second | 0 a second |
| a hold of 0.5 s, once for each connection; lines that serve both ends; requests before handshakes | the full rate in 4 s | 1,400 a second after 20 s |
| and new connections wait as bare sockets | | the full rate in 8 s |
| and it sees that a connection has closed | | the full rate in 4 s |

- **A shorter hold only keeps a stall from starting it.** The first row shows why trial builds with such a hold fell later: any pause longer than the clients' patience starts
  the storm, and nothing ended it. They were three quarters busy, on a noisy machine. We ran the old build with timeouts of 2.5 s on quieter cores, and it did not fall, so we never saw which pause it was.
- **The order of the line was not enough.** In the second row's profile, next to no handshake was computed. Connections that were never answered took some 80% of the core: the collector's scans of their
  stacks, reading hellos, and writing alerts. That is probably why a trial of newest-first had kept only a tenth of the rate. A bare socket costs about a fifth as much.
- **Both ends, and not the newest alone.** That would starve a patient client, and let a flood bury a challenger. With every other turn, no wait more than doubles.
  In a simulated line of 3,000, first come, first served got 76 through in 14 s, and both ends got all.
- **A wrong guess.** We took the third row for one that skipped closed connections. It never did, since a wrapper hid the socket. A test of something else showed that.
- **Not taken.** A short queue in the kernel would shed a crowd for nothing, but it knows no addresses, so a flood would shut out challengers. The hold stays, since it is all that slows a reconnecting crowd without TLS.

20,000 clients at 2,000 a second had two cores, and three sequencers and the ledger had two. After a stall of 30 s they had their rate from the third second on. They came back together, and some timed out for about 19 s more.
When clients and nodes shared four cores, a freeze, or merely connecting in 12 s, left them at a fifth of the rate or less for good. The clients' own process then stood still for seconds, so no answer could have been in time.
A freeze under 20,000 has so not been tried fairly. The checker's `impatient` does both, and held with 5,000 clients at 1,000 a second on four cores.

**The checker's `storm` once left 6 requests unanswered for 10 s.** We did not reproduce that. On that build a new connection stood in one line with no limit for its hello, again to finish its handshake, and again for its request.
The 10 s cover all three, and a request counts as sent once the first is over. Now a hello waits 2 s at most, and no request waits behind more than a few.

**A slow leader's grace.** With nearly twice what the leader could order, accepted requests waited 1.5 s on separate machines, and many ended `unknown`. The gate allows 1.3 s for 20 s, so that a cold leader causes no refusals.
Once it causes some all the same, that now ends within a second. In a simulated queue the longest wait from the fifth second on fell from 1.33 s to under 0.75. It has not been run on separate machines.
