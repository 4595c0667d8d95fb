# E10: ordinary files were refused, and `--stake` was in cents

Status: fixed

- **How it showed.** A total or a row of 0 refused the file, and an `invoice` column was not the reference.
- **Cause.** The reader did not know them.
- **Fix.** Totals and zeros are checked and passed over, `invoice` is a reference, and `--stake` is written like any amount.
- **Test.** `payrun.TestFilesThatAskForTheSamePayments`; `cli.TestAStakeIsWrittenLikeAnyAmount`. With the fix undone, the run gets no reference; reads 1.
- **Cost.** Scripts must rewrite `--stake`.
- **Other options, failed attempts and later readings:** [users-again](../users-again.md), [failed-before](../failed-before.md).
