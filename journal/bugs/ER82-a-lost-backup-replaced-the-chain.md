# ER82: a backup of a lost history replaced the present one

Status: fixed

**How it showed.** After a restore the chain stood at block 21, and an older run's backup ended at 51. `act --all --backup` put that in every home, and only then refused to draft. The only copies of the present blocks were in `aside-*`.

**Cause.** "Later" was judged by height alone.

**Fix.** A backup is refused before anything moves, if it runs past the cut of a restore that the home knows and it does not.

**Test.** `act.TestABackupOfALostHistoryReplacesNoBlock`.

**Second reading,** on real processes of 86ce690. `act --home --backup` refused a lost history's backup beside a running ledger, and again in a home with no data and only `handovers.bin`.
