# CL34: a withdrawal whose record was gone was said to lack a backer

Status: fixed

- **Found by** a tester of the fix for [CL26](CL26-leave-missed-an-earlier-withdrawal.md).
- **Showed:** on a nearly full disk, `leave` printed "Waiting for somebody to back its root" of a backed root.
  By reading, `withdrawal` said the same, and with `--wait` gave up after a window, just before the payout.
- **Cause:** without the record a verifier does not know the batch, so it answers `posted`, marked partial. The commands ignored the mark.
- **Fix:** they say that the record is gone and the time left unknown, and `--wait` allows two windows.
- **Tests:** `leave.TestARootIsNotCalledUnbackedWhenTheWithdrawalsRecordIsGone` and `cli.TestAWithdrawalWithNoRecordIsNotSaidToLackABacker`.
- **Cost:** none.
- **Second reading:** Read only; no fault seen.
