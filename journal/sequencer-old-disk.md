# A sequencer on an empty or old disk

Raft is safe only if nodes never forget. Operators restore backups and replace machines, and a node cannot tell last
night's copy of its disk from its own. Two things then go wrong with three nodes A, B and C:

1. A and C hold an entry, so it was answered `accepted`. C forgets it and elects B. The entry is lost.
2. B and C have deposed A, which is paused. C forgets the new term and acknowledges A's entries. Two logs commit.

## Options

| option | why not |
| --- | --- |
| A flag, or rejoining as a non-voter. The prototype did this, and it took 0.3 s. | It needs someone to know that the disk is old. |
| Spotting a copy by inode or change time. | A restored volume snapshot keeps both. |
| Staying out of elections until caught up from a leader. The first plan. | It misses case 2: the leader that it catches up from may be the deposed one. |
| Asking the ledger. | It knows what is posted, and the entries at risk are those that are not. |
| Asking both peers at every start. | Chosen. |

Whatever C did before it forgot, it did with a peer, who stored it first. So the peers' highest term bounds C's votes,
and their best log holds whatever C confirmed. C abstains in that term, and uses that log as a floor for candidates,
itself included. Nothing in the library is patched: the term is written before Raft starts, and the floor is a filter in
the transport. Every empty node writes the same first entry, so a first start and a wiped node are the same case.

`TestForgetfulNodeDoesNotLoseAccepted` builds case 1 with an empty and an old disk. `TestAbstainingBindsRaft` covers case 2.

## The price, and how most of it was won back

In the first release a node could not restart while a peer was down, so one dead machine and one restart stopped the service.

**No rule can lift that from inside the group for free.** Take two histories. In the first, A dies, and C restarts. In the second, B is cut off from both,
A and C accept a transaction, A dies, B's link heals, and C restarts on a copy of its disk from before the cut. B's memory, C's disk and all that they can say to each
other are the same in both, and the transaction need not have been posted. So if B and C go on in the first, they lose it in the second. Either A and C may not go on
without B, or B and C may not after C's restart, or something outside the three must have heard from A and C before they accepted anything.

| option | verdict |
| --- | --- |
| A farewell to a peer at a clean stop. | It misses crashes and power cuts. |
| A note in `/dev/shm`, which no backup restores. | It misses reboots, and goes stale if the node runs elsewhere meanwhile. |
| B and C shut A out until both let it back. | Safe, but if B dies as A returns, a majority that can talk stays stuck. Raft never does that. |
| The same, with a lease. | It rests on clocks, and a restart that outlasts the lease is stuck again. |
| The same, and the ledger can end it. | Chosen. Only this was built. |

When A has been silent for 2 s, C stops speaking Raft with A, and then gives B a *pledge*: its term, the end of its log, and the ledger's count of key rotations.
From then on, whatever C does, it does with B. So at C's next start, B's report and the pledge bound what C may have forgotten, as two reports did.
C takes the pledge up again. It is free of it in two ways:

- B says that it no longer holds it. Each report cancels any change still on its way, so a delayed pledge cannot land after that.
- C sees a higher count in a signed block. To cause that, it rotates the posting key to itself, which is free and needed no new rule.

So a starting node trusts a pledge only if the count has not moved, as of a block that is provably no older than its own start: one past the highest that
a quorum of ledger nodes report. In the second history above, A and C must move the count first, and C then waits for A, as it should.
Pledges live in memory, so no backup can bring one back.

What remains is the case of the proof: two nodes that go down before a pledge is made, which includes a total power loss. All three must then return, one with
an empty disk if need be. Closing that would put a write to the ledger, of 2 s, into every change of leader.

`TestRestartWhileAPeerIsDown` restarts each survivor on its own, an old and an empty disk. `TestAPledgeThatWasEndedIsNoWitness` builds the second history.
On separate machines, with 3 million accounts and 40,000 a second, one node was frozen for good. Then the leader was killed and started, and later the third was wiped.
No wait for acceptance passed 7.8 and 8.0 s, and nothing was lost. About 4 s of that is waiting for the frozen peer to answer.

The floor can be a log whose tail never committed and is then lost with its node, so a node with no leader keeps asking.

## What else we changed around hashicorp/raft v1.7.3

`TestSeededFaults` hung in four of five runs on a busy machine. When an append fails, the goroutine that reads Raft's
pipeline leaves, and the one that writes to it can block for ever. Heartbeats go on, so the follower looks healthy and
never gets another entry. We turned pipelining off, which costs half a round trip on average.

The rest came from reading its source, and are in `quorum/transport.go` and `quorum/store.go`.

- Its fast path for heartbeats sets the term and the role beside the main loop. Ours only answers the current leader.
- Its back-off for an absent follower grows to 10 s, during which a follower that is back cannot help to commit.
- A leader whose disk hangs or crawls goes on sending heartbeats. A fault run at 20 operations a second showed
  acceptance crawling with it. Ours falls silent after a second of that, if its peers' disks are faster.
- A crash between saving a peer's snapshot and dropping the old log leaves a log that takes no more entries.
- An `Apply` can fail and a later one succeed, in one term, around a leadership transfer. The leader builds each entry on
  the ones before, so entries carry a session and a serial number, and the state machine ignores any after a hole.
