# ER101: A zeroed sector passed for the end of a backup

Status: fixed

**How it showed.** Two model testers, on 80eb7e1. With 4 KiB of zeros at a tar header, `check-backup` passed a backup of 180 blocks as one of 107, and a restore gave up the rest.

**Cause.** Zeros end a tar file, and nothing read what followed them.

**Fix.** All that follows the end must be zeros too. `quayside backup` has always written the list of eras last, so one of its files must have that, and no hole after its checkpoint. A stated length would have guarded only new backups.

**Test.** `validator.TestNoZerosInABackupPassForItsEnd`.
