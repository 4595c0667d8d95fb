# ER102: `backup` replaced the backup of another chain, and depended on its working folder

Status: fixed

**How it showed.** A model tester, on 80eb7e1. Run once with `QUAYSIDE_NETWORK` naming a longer chain, it replaced the file, and `check-backup` passed the result. With `--archive`, it failed where it could not write its working folder.

**Cause.** It compared only heights, and gave `.` to the archive as its home.

**Fix.** Both commands compare the chain in the backup's checkpoint with the network's. `archive.mount` lies beside the backup.

**Test.** `operate.TestABadBackupIsRefusedAndKeepsTheLastOne`, `cli.TestABackupNotesItsArchivesDiskBesideItself`.
