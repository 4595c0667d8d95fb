# PA62: `pay` paid twice once a spreadsheet had rewritten a reference

Status: fixed

- **Found by** a tester who tried other projects' bug reports.
- **Showed:** `4000123412341234` was paid, saved as `4000123412341230`, and paid again with exit 0, though the journal was in place.
- **Cause:** a paid row that had left the file counted only if the new reference looked like the old one.
- **Fix:** with the journal, any row that equals a paid one which has gone is a doubt, whatever its reference. Without it, the forms that a spreadsheet makes of long numbers, exponents and dates are tried, in both directions.
- **Tests:** `jobs.TestAFileThatASpreadsheetHasSavedIsNotPaidAgain`, `payrun.TestARetypedReferenceIsADoubtHoweverLittleTheChainShows` and `TestTheNextInASeriesIsNoDoubt`.
- **Cannot be known:** with no journal, a month's name in a third language.
- **Second reading:** a month that was saved over the last had a doubt for each standing amount ([CL81](CL81-a-month-saved-over-the-last.md)). With no journal, a reference that had become `#NAME?` was paid again.
  It is now a doubt beside any equal payment (`payrun.TestASpreadsheetsErrorIsADoubtBesideAnyEqualPayment`). A reference that starts with `=` is inert in the file of doubts.
