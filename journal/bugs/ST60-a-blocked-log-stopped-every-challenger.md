# ST60: a log that nobody read stopped every challenger

Status: fixed

- **Showed:** with both challengers' output in full pipes, the second liar's invented withdrawal became final.
- **Cause:** the replay stage logged "the true root is final", and the write never returned. The command's last words would have hung in the same way, so it could not even exit.
- **Fix:** nodes, `watch` and `leave` write both streams behind a queue of 1 MiB, which drops whole lines and counts them. A closed pipe no longer kills a node either. See [stalls](../stalls.md).
- **Test:** `vitals.TestABlockedLogDropsWholeLinesAndSaysSo`, and the fault `blocked-log`, which starts each role on a full pipe.
- **A crash** was left at first: the Go runtime writes it straight to standard error, so a node that panicked on a blocked log hung, and nothing restarted it. That descriptor now never waits (`cli.TestACrashEndsTheProcessThoughNothingReadsItsLog`).
  A pipe or terminal is opened again for this, since its flags are shared with other programs. That needs Linux. Another user's pipe, as in a container that drops its privileges, cannot be opened again, so its shared flags are changed. Another user's terminal is left to wait.
  A kernel timer that kills a silent process would also have killed one that was only paused.

Second reading: the checker's `blocked-logs` also started and stopped each role on a full pipe, and held.

Second reading: the change for another user's pipe was read, and its test run. Nothing was found.
