# What the sequencers replicate, and where it is stored

## Only the backlog

The obvious state machine runs the rules and holds the accounts. Its snapshot is then hundreds of megabytes, and it
disagrees with the ledger whenever the inbox goes first. Instead Raft holds only frames and cuts that are not yet
posted: at most four blocks. Keys and spent numbers come from each node's own reading of the ledger. The leader's table
of next numbers is built at the start of a session from those two, so followers keep none.

`posted` is a record in the log too. Each node could have worked it out from its own view, some 3 ms sooner, but then
there are two cursors that can each be ahead of the other. With one, every node reports the same marks.

Execution is needed for one thing at acceptance: the work that a frame declares. Declaring each transaction's full
allowance of 4,096 would fit 500 orders in a block. So the leader measures it, on a state that is allowed to be wrong.
That lets a rebuild run in the background. Rolling back with an undo journal would save a copy of the state, and stop
acceptance while up to four blocks ran again; we did not build it.

## The store

The prototype, with one entry every 2 ms and 120 bytes a transaction, timed from arrival to commit:

| store | a second | p50 | p99 |
| --- | --- | --- | --- |
| `raft-wal` | 40,000 | 4.2 ms | 7.3 ms |
| `raft-wal` | 200,000 | 5.2 ms | 11.3 ms |
| `raft-boltdb` | 40,000 | 9.0 ms | 22.4 ms |
| `raft-boltdb` | 200,000 | 7.9 ms | 19.0 ms |

With 250 ms timeouts a new leader was committing after 0.4 to 0.6 s. We use 350 ms, for busier machines.

We built on `raft-wal` v0.4.0 first (commit 99c4919). Every restart test hung, because its `Close` keeps its lock. Reading
on, we found worse in its source, though we did not reproduce these:

- Truncating the tail, which a deposed leader does, seals a segment with no index. After a restart its entries cannot be read.
- After a crash between sealing a segment and recording that, every append fails.
- `DeleteRange` does not wait for a rotation in progress.
- Only the last write's checksum is ever checked.

Working around those meant editing its metadata behind its back. `raft-boltdb` misses the 20 ms goal on its own. So
`internal/node/sequencer/wal` is our own, in about 350 lines: files of checksummed records and no index beside them. Each
record names the write that it came in, which tells a torn last write from damage to an earlier one.

## Refusing fairly

The first version counted each key's transactions in whole numbers, halved each second, and judged a request by the
counts before it. `TestOverloadRefusesTheHeaviest` refused 8 of 19 senders who had sent nothing. With thousands of small
senders, each at a count of 0 or 1, no allowance short of zero held the rate down. Counts now have eight fractional bits,
and a request's own transactions count as it is read.

A fault run with blocks of 512 signatures then found one burst of nine blocks taken whole at no pressure, and everyone
refused while it drained. Pressure now counts unanswered transactions and rises within a request, and the leader's limit
counts uncommitted ones.

At 200,000 a second the load generator saw 773,000 `SEQUENCE_GAP` for 320,000 `OVERLOADED`. Each refusal left a hole,
and the numbers behind it were checked, sent to the leader and parked for 250 ms, holding up their streams. The gate now
remembers holes for each connection, and the leader does not wait twice for one number. Holes are per connection because
they are noted before any signature is checked, so a shared table would let a stranger block a key.
