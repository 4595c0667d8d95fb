# The fence

After two or three sequencers' disks go back, the log that goes on can be wrong in two ways.

- The ledger's nodes may still hold chunks of the lost end. One that lands later voids what the new log accepted under its nonces ([SQ768](bugs/SQ768-a-lost-logs-chunk-voided-a-new-transaction.md)).
- A disk of the abandoned log may come back. Raft prefers the higher term, and terms were dates, so wrong clocks chose the log ([SQ765](bugs/SQ765-a-clock-that-was-ahead-revived-an-old-log.md)).

Only the ledger remembers across such a loss, so both cures use it. A leader that is not [unbroken](log-id.md) waits until its view has every
block that an earlier log can have seen. It then posts a chunk, the *fence*, and accepts nothing until that lands. Each chunk names the hash of
the one before, so the lost ones have by then landed or never can.

## What the fence is

The design review asked for a unique chunk that carries the log's id. These were weighed by reading, and only the last was built.

| option | verdict |
| --- | --- |
| Rotate the posting key to itself | `Cursor.Admits` checks number, signer and link, so it ends no chunk. |
| The id in the chunk's `Inbox` field, where any value is valid | A high value places the whole inbox. Forced orders would then take stale quotes after the very outage that called for the fence. |
| The id in a frame of the operator's | Edition 1 skips such a frame. It also begins a batch, so every new chain and every joint start would need a root to be backed. |
| **An empty chunk that asks for nothing** | Chosen. It changes no state, and needs no new record in the log, so nodes of 0.4.0 follow it. |

Two logs can make the same empty chunk. That would matter if the lost log had seen it land, and had chunks behind it. A first draft wrote the
fence at once, and so an empty log would have taken the chain's first fence for its own. Hence the wait for the present: the fence's place is
then one that no earlier log has seen filled. The wait comes before the term's first entry, because that entry makes every node sure again.
A successor finds the fence in the log, and waits too.

## Which log is the later

| option | verdict |
| --- | --- |
| A starting node finds the last fence on the ledger, and drops a log that lacks it | The block may be pruned, or behind the state that the node starts from. And a start would need the ledger, which may itself be waiting for a chunk from the log. |
| Drop a log whose last posted chunk is lower than a peer's | A deposed leader's uncommitted tail can be higher than two good logs. Both would be dropped. |
| Keep the last fence's number in the log's id, and compare those | A leader of 0.4.0 draws ids at random, and its good log would then rank lowest. |
| Start in a term that follows from the ledger's height | Two logs that begin during one halt tie, and the start needs the ledger again. |
| **Move to such a term once the fence has landed** | Chosen. Raft then does the ranking, and nothing new is stored or sent. |

The leader hands its own Raft the new term, and stands again at once. It records the fence as posted only in that term. A later log's fence is in a later
block, so its terms are higher. Dates are gone from terms: a node that is not sure takes a random step. The first node that is upgraded
lifts its group above all dates, at the cost of one election.

## What it costs

A start of most sequencers, the first included, accepts nothing for a block or two, and not at all while the ledger takes no chunk.
The extra election took 24 and 51 ms in two test clusters on a busy machine. A failover does no more than before: `TestAFailoverNeedsNoFence` has one accept while the ledger takes no chunk.

On real processes, three sequencers of 0.4.0 were upgraded one by one under payments, with nine joint kills and one emptied disk among old, mixed and new releases.
All 56,870 accepted payments were posted. With 2 s blocks on two overloaded cores, three joint starts took 11.8 to 19.1 s before, and 17.7 to 18.6 s after.
Those are too noisy to show the fence's share, and steal was not recorded.

## What it does not replace

The pledge stays, and so does [SQ523](bugs/SQ523-a-sequencer-with-no-good-pledge-waits-for-a-dead-peer.md). The review guessed otherwise. A fence
makes it safe to go on *after* a loss, but two nodes that went on without the third would *cause* one: what the third accepted with a node whose
disk then went back. That is one lost disk, which must lose nothing. `TestAPledgeThatWasEndedIsNoWitness` builds the case.

A leader of 0.4.0 posts no fence and waits for none, so both cures hold only once every sequencer is upgraded.
