# CL80: an answer counted for another row, and after a restore

Status: fixed

- **Found by** a tester who kept the column `answer` from month to month, and across a restore.
- **Showed,** each with exit 0 on real processes: an `after 2` that stayed in its cell paid `inv 03` after `INV-3`, and a `paid` passed over a new invoice of 77 USD.
  After `act --lossy`, a `paid` passed over an invoice whose payment was lost. Numbers had come round, so an `after 8` covered a new payment by hand, and paid that invoice again.
- **Cause:** an answer named a place in the chain's order, but neither its row nor the history that the place was in.
- **Fix:** it ends with 24 bits of a hash of the signing id, the row's money and first alias, and itself. One that does not match is no answer, and such a `paid` is a doubt.
  A row with no reference equals next month's, so its `paid` also covers the file's name and rows. The check for a place beyond the chain's end is gone, since nobody can type one.
- **Tests:** `payrun.TestAnAnswerCountsOnlyForTheQuestionThatItWasCopiedFrom`, `TestPaidCountsForARowWithNoReferenceOnlyInItsOwnFile` and `jobs.TestLastMonthsAnswersDoNotCountForThisMonthsRows`.
- **Cost:** each answer must be copied, and none can be filled down. After a restore all are asked for again.
- **Not chosen:** taking a plain `paid` whenever the row is in doubt. A retainer with no reference always is.
- **Cannot be known:** the very same rows, under the same name, are the same file. A `paid` in it still holds next month, and the run says how many rows it passed over.
- **Also:** a row that was answered as paid hid its payment from a second spelling in the file (`TestARowThatIsAnsweredAsPaidHidesNoPaymentFromAnother`).

**Second reading,** on real processes of 86ce690. A `paid` did not count for the same date's parts in another order, or for another asset, and a used `--after` covered no third spelling.
But an `--after` that one payer was given counted for another, which paid twice. The hash now covers the payer (`TestAnAnswerCountsOnlyForItsOwnPayer`).
