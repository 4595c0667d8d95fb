# VE100: a checkpoint hid the write that had failed

Status: fixed

- **Found by:** CI.
- **Showed:** `Checkpoint` said that its batch was not sealed.
- **Cause:** The failed write had stopped `Seal`, and `Checkpoint` did not ask why.
- **Fix:** It returns the engine's own error then.
- **Test:** `replay.TestFailedWriteStopsTheEngine`, which shows it only when the write fails before the seal.
