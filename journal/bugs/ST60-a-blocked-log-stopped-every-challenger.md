# ST60: a log that nobody read stopped every challenger

Status: fixed

- **Showed:** with both challengers' output in full pipes, the second liar's invented withdrawal became final.
- **Cause:** the replay stage logged "the true root is final", and the write never returned. The command's last words would have hung in the same way, so it could not even exit.
- **Fix:** nodes, `watch` and `leave` write both streams behind a queue of 1 MiB, which drops whole lines and counts them. A closed pipe no longer kills a node either. See [stalls](../stalls.md).
- **Test:** `vitals.TestABlockedLogDropsWholeLinesAndSaysSo`, and the fault `blocked-log`, which starts each role on a full pipe.
- **Left:** the Go runtime writes a crash straight to standard error. A node that panics while its log is blocked hangs until the log is read, and `status` shows it as not answering.

Second reading: the checker's `blocked-logs` also started and stopped each role on a full pipe, and held.
