# N13: the sequencers' log trusted what was not on disk

Status: fixed

- **How it showed.** Found by reading.
- **Cause.** The log trusted cached pages after a failed sync, the snapshots' folder was not synced, and a follower could commit a stale tail.
- **Fix.** What opens is written again, the snapshot is one file that is replaced whole, and a request's commit index is lowered to what it matched.
- **Test.** `wal.TestWhatOpensIsOnDisk`; `replication.TestAFollowerDoesNotCommitAStaleTail`; and N12 for the snapshots' folder. With the fix undone, the run loses three entries; commits a wrong one.
- **Cost.** None that was measured.
- **Other options, failed attempts and later readings:** [log-id](../log-id.md), [failed-before](../failed-before.md).
