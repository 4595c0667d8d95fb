# SQ14: a copy of a running sequencer's log could look damaged

Status: fixed

- **How it showed.** By reading, and then in a test. `cp` reads the zeros after the last record, the log grows past that piece, and the next piece has sound records.
  A node that started from the copy blamed its disk and deleted the whole log, or refused to start if it had no peers. No release had this.
- **Cause.** Since the log writes ahead of its records, its file no longer only grows, so a copy of it is no longer a prefix.
- **Fix.** It writes a filler that is not zeros. A flaw that is filler to the end of a sector was read before it was written, and the log ends there, as on any old disk.
- **Test.** `wal.TestACopyOfAGrowingLogOpensAsAnOlderLog`.
- **Rejected.** Ending the log at a run of zeros would also hide a sector that the disk has lost.
- **A missing file.** A copy that runs while old files are being deleted can lack one. If its snapshot covers that file, the log now begins after it
  (`replication.TestACopyMayLackAFileThatItsSnapshotCovers`). Otherwise entries are really missing, which is damage.

Second reading: nothing found in the case of a missing file, by reading only.
