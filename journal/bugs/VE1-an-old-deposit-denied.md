# VE1: an upgraded verifier said that a posted deposit was not posted

Status: fixed

Found by a developer, in a fresh reading of the verifier.

- **Showed:** on the stored homes of both releases, `GetTransaction` for deposit 1 gave `not_found`. A program that believed it could deposit again.
- **Cause:** those releases recorded a deposit without its number in the inbox, and a whole history took a miss for proof.
- **Fix:** `not_found` is only for an item that the ledger has not placed. Any other miss is `out_of_range`, and points to the account's statement.
- **Test:** `released.TestADepositOfAnEarlierReleaseIsNotDenied`.
- **Cost:** the number of a forced transaction also gets `out_of_range`, and 0 is refused. An old deposit is still found only by its transaction number or a statement.

Second reading: a deposit was made on a devnet of b792e2f, and its verifiers were upgraded. They answered `out_of_range` for its number, and `not_found` for numbers not yet placed. A watcher that had always run this release found it.
The fix was not undone.
