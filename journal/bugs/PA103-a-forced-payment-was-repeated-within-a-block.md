# PA103: A forced payment that was repeated within a block ran twice

Status: fixed

- **Found by** a model tester, on 80eb7e1.
- **Showed:** `transfer --force` was stopped and given again at once. The second was overtaken by the first, signed again, and exited with 0.
- **Cause:** the command looked for its twin only in the inbox, and took its number from a later look.
- **Fix:** one look gives both the waiting transactions and the number. So an earlier try is either seen or overtakes this one, and whatever overtakes a transfer, withdrawal or order is compared with it. A carrier that has lost its race is not paid for again.
- **Cost:** two machines that force the same with one key file at once make one payment. The second exits with 4.
- **Tests:** `jobs.TestEqualCommandsThatAreForcedWithinABlockRunOnce`.
