# EX720: the explorer said that a lost transaction would appear

Status: fixed

- **Found by** a model tester.
- **Showed:** after a lossy restore, the page of a lost payment's id said "Not posted yet. It will appear here once it is in a ledger block". A search said much the same. A payee would go on waiting.
- **Cause:** only the pages for a number knew of restores.
- **Fix:** neither page promises anything, and on a restored chain both say which transactions are lost for good. An id does not say when it was signed, so they cannot tell whether this one is.
- **Cost:** on such a chain, a new transaction's page has the warning until it is posted.
- **Test:** "after a restore the app says what was lost, and pays nothing again" opens both pages for the lost payment.

Second reading: of the code and the test only. Nothing was found.
