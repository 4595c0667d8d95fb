# SQ1: one lost answer after a snapshot wedged a follower

Status: fixed

**How it showed.** The first append after a snapshot came twice. The follower refused it, and all after it, until the leader's next snapshot.

**Cause.** Raft looks for an append's previous entry in its log, which the snapshot had emptied.

**Fix.** Before Raft sees an append, what the node's snapshot covers is taken off its front.
A snapshot that cannot be written or read now also stops the node, where Raft only logged it.

**Tests.** In `replication`: `TestTheAppendAfterASnapshotMayComeTwice` and `TestASnapshotThatCannotBeKeptStopsTheNode`.

**Cost.** None.

**Rejected.** Having the store make up an entry at the snapshot's index. A leader reads the same store, and could send that entry to a follower.

Second reading: read against Raft's `appendEntries`: the commit index is capped before the front is taken off, and what is taken off is still checked for a stray log. Nothing found.
