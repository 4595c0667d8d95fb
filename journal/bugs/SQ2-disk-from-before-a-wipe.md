# SQ2: one sequencer's disk from before a wipe overwrote the others' log

Status: fixed

**How it showed.** Wipe all three sequencers, and later restore one from a backup made before that. Accepted transactions were lost
under a mark that covered them, and nodes that were ready held different logs.

**Cause.** Each history of the group counted Raft's terms from 1. Raft takes entries of one index and term for the same, and prefers the higher term.

**Fix.** A node that is not sure starts at the clock's count of milliseconds, so no two histories share a term, and the later one wins.
A node deletes its log and starts again, within the process, if a leader contradicts what it has committed, or if its log ends in a term that two sure peers have never been in.
The second rule covers a clock that was wrong. A log that only an earlier release wrote is deleted if a peer's has an entry of this one.

**Tests.** `TestADiskFromBeforeAWipeLosesNothing`, and in `replication`, `TestALogThatTheLeaderContradictsIsDisowned` and `TestALogIsDisownedAtAStartOnlyIfItsPeersRuleItOut`.

**Cost.** `term` in `Status` is a large number. Peers' reports have one more optional field.

**Not covered.** Disks of two histories that were both written by the earlier release, if they meet before any entry of this release exists.

**Rejected.** A random id for each founding does not cover histories that fork at a backup, and cannot be added to a running group.
At first each node read its own clock, and the last to start then deposed the first leader. Now all take the highest of their readings.

Second reading: read against Raft's source for a false alarm that would delete a log, and found none that can lose an entry. 62 random rounds of own, empty and old disks on one to three nodes gave no false mark and no loss that one disk caused. A node-by-node upgrade from b792e2f under load held. Found SE10, and took up what is not covered as SE13.
