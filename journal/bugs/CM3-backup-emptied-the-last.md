# CM3: a failed backup emptied the last good one

Status: fixed

- **Showed:** with the link broken during the guide's backup, `ledger.tar` held only what had arrived.
- **Cause:** the shell's `>ledger.tar` empties the file before the command runs.
- **Fix:** the guide writes another name, and moves it once it is whole and synced.
- **Test:** `operate.TestAFailedBackupKeepsTheLastOne`, which runs the guide's shell block.
- **Second reading:** read the guide's block; no fault found.
