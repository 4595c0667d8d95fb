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

## The price

A node cannot restart while a peer is down, even if its disk is fine. With one peer silent, the case in which it is safe
and case 2 look the same from C. After a total power loss all three must return, one with an empty disk if need be.
We took that over a rare loss of accepted transactions.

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
