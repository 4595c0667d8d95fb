# M12: an exit code invited a repeat after money had moved

Status: fixed

- **How it showed.** A command that failed late exited with 1, which means "safe to repeat".
- **Cause.** The code came from the last error, whatever had been sent.
- **Fix.** Once money may have moved, a failure exits with 4.
- **Test.** `cli.TestNoExitCodeInvitesARepeatOnceMoneyMayHaveMoved`. With the fix undone, the run exits with 1.
- **Cost.** An interrupted `withdraw --wait` gives 4, where it gave 130.
- **Other options, failed attempts and later readings:** [users-again](../users-again.md), [failed-before](../failed-before.md).
