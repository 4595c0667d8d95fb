# ER501: after a restore, `act` forgot the last backup

Status: fixed

- **Found by** a model tester, on real processes.
- **Showed:** a restore kept all of Tuesday's backup. A second, from Monday's, then needed no `--give-up-backup`, and lost a posted payment.
- **Cause:** a new signing id was taken to void the backup.
- **Fix:** the witness keeps as much of it as later restores have kept.
- **Test:** `act.TestARestoreThatKeptTheLastBackupStillGuardsIt`.
