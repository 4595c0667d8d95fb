# N6: a late snapshot erased acknowledged entries

Status: fixed

- **How it showed.** The node then panicked.
- **Cause.** Raft drops its whole log for any snapshot.
- **Fix.** A late one is answered without reaching Raft.
- **Test.** `replication.TestALateSnapshotErasesNothing`. With the fix undone, the run goes back from entry 108 to 105.
- **Cost.** None that was measured.
- **Other options, failed attempts and later readings:** [log-id](../log-id.md), [failed-before](../failed-before.md).
