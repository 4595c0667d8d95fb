# PA62: `pay` paid twice once a spreadsheet had rewritten a reference

Status: fixed

- **Found by** a tester who tried other projects' bug reports.
- **Showed:** `4000123412341234` was paid, saved as `4000123412341230`, and paid again with exit 0, though the journal was in place.
- **Cause:** a paid row that had left the file counted only if the new reference looked like the old one.
- **Fix:** with the journal, any row that equals a paid one which has gone is a doubt, whatever its reference. Without it, the forms that a spreadsheet makes of long numbers, exponents and dates are tried, in both directions.
- **Tests:** `jobs.TestAFileThatASpreadsheetHasSavedIsNotPaidAgain`, `payrun.TestARetypedReferenceIsADoubtHoweverLittleTheChainShows` and `TestTheNextInASeriesIsNoDoubt`.
- **Cost:** a month that is saved over the last has a doubt for each standing amount.
- **Cannot be known:** with no journal, a reference that became `#NAME?`, or a month's name in a third language.
