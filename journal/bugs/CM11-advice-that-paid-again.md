# CM11: following `pay`'s advice paid rows again

Status: fixed

- **Showed:** a row that equalled a recent transfer was added to a paid file with no references. `--rest` refused it, and said "If these are new payments, add --new NAME". That option makes every row of the file a new payment.
- **Cause:** CM1's fix let `--rest` reach a message that was written for a file with no paid rows.
- **Fix:** if such a file has paid rows, the message says to give the new ones references or a file of their own.
- **Test:** `payrun.TestNoAdviceWouldPayAFilesPaidRowsAgain`.
