# ER501: after a restore, `act` forgot the last backup

Status: fixed

- **Found by** a model tester, on real processes.
- **Showed:** a restore kept all of Tuesday's backup. A second, from Monday's, then needed no `--give-up-backup`, and lost a posted payment.
- **Cause:** a new signing id was taken to void the backup.
- **Fix:** the witness keeps as much of it as later restores have kept.
- **Test:** `act.TestARestoreThatKeptTheLastBackupStillGuardsIt`.

Second reading: the first script now passes on real processes. By reading, after a restore that gave up part of the last backup, an earlier one needs `--give-up-backup` too, though the backup that it names can no longer be used.
