# PA111: `pay` called next month's row paid

Status: fixed

- **Found by** a model tester, on 80eb7e1.
- **Showed:** April's `#N/A` and `4000123412341230` were called paid because March had the same. A `paid` that was left in a file of retainers passed over April's.
- **Cause:** a spoilt reference counted as a name. A `paid` was tied to the file's name and rows, which repeat.
- **Fix:** such a reference counts as none: its row is a doubt unless this very run paid it. For both kinds of row, `paid` counts for one run of the journal, and for 21 to 22 hours.
- **Cost:** a true number of that form is asked about at each new run, and a late `paid` again. `paid` answers of 0.3.0 for such rows no longer count. Two equal files within a day, with no journal between them, can still share one.
- **Tests:** `jobs.TestTwoMonthsWhoseReferencesAreSpoiltAlikeRaiseDoubts` and `payrun.TestPaidCountsForANamelessRowForUnderADay`.
