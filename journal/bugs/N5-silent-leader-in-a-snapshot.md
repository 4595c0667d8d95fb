# N5: a leader that fell silent in a snapshot stopped elections

Status: fixed

- **How it showed.** Two live nodes had no leader for over 40 s.
- **Cause.** Raft reads a snapshot in its main loop.
- **Fix.** It is read whole before Raft sees it, and a sender gives up after 3 s of silence.
- **Test.** `replication.TestALeaderThatVanishesInMidSnapshotIsReplaced`. With the fix undone, the run has no leader for 40 s.
- **Cost.** The snapshot is held whole first.
- **Other options, failed attempts and later readings:** [log-id](../log-id.md), [failed-before](../failed-before.md).
