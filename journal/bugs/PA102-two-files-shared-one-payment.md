# PA102: Two files both said `paid` of one payment

Status: fixed

- **Found by** a model tester, on 80eb7e1.
- **Showed:** two files each owed a carrier 500 USD with no reference. Run at once, or one around the other, both exited with 0 and one payment was made.
- **Cause:** such a row is posted under its contents. A run that went on took any use of that name for its own.
- **Fix:** the row carries a second alias, made from its file's name and rows. A payment with neither that nor a transaction in the journal is a doubt.
- **Cost:** such a row is 48 units of work, and was 32. A copy under another name, or any copy under edition 1, now raises doubts when both run at once, as it did when they ran in turn.
- **Tests:** `jobs.TestARunThatGoesOnDoesNotTakeAnotherFilesPaymentForItsOwn`.
