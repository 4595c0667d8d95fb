# PA501: a placeholder passed for an invoice's number

Status: fixed

- **Found by** a model tester, on real processes.
- **Showed:** two months' retainers both had `-` or `N/A` for their invoice. The second was called `paid`, and never was.
- **Cause:** only an empty cell and a spreadsheet's errors were known to name no invoice.
- **Fix:** a placeholder raises the same doubt as `#N/A`. It is still posted as typed, so a file that an earlier release has paid is recognized.
- **Tests:** `payrun.TestAPlaceholderNamesNoInvoice` and `jobs.TestTwoMonthsWhoseReferencesAreSpoiltAlikeRaiseDoubts`.

Second reading: on real processes, a second file's `N/A` raised a doubt, and the first file ran again without one.
