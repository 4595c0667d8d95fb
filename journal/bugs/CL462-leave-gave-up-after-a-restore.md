# CL462: `leave` gave up after a restore, on a ledger that was making blocks

Status: fixed

- **Found by** a model tester, on 6b263ea.
- **Showed:** after a restore that lost more than `--timeout` of blocks, `leave` said that no ledger node answers, and exited with 4.
- **Cause:** its watchdog counted only a height above the highest so far as progress.
- **Fix:** any change of height counts.
- **Test:** `leave.TestAReplayThatARestoreHasTakenBackIsNotStandingStill`.

Second reading: nothing was found in the change. It was not run.
