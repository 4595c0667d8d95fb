# U16: output was lost with exit code 0

Status: fixed

- **Showed:** `balance` and `trades --from 0` to a full disk wrote nothing and exited with 0, and the feed advised resuming after the lost trade.
- **Cause:** `Output` dropped the error of every write.
- **Fix:** a line that cannot be written goes to standard error, and the command exits with 1; a feed stops there. Once money has moved the code stays 0, since a failure would invite a second payment.
- **Test:** `cli.TestLostOutputIsAFailureUnlessMoneyHasMoved`.
- **Second reading:** sent the output of eleven commands to a full device. Each exited with 1.
