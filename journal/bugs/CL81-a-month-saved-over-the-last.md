# CL81: a month that was saved over the last had a doubt for each standing amount

Status: fixed

- **Found by** the author of [PA62](PA62-a-spreadsheet-rewrote-a-reference.md)'s fix, as its cost.
- **Cause:** any row that equalled a paid one which had left the file was a doubt, and so was any with such a row's reference.
- **Fix:** the journal keeps two hashes of each reference: one of its words and punctuation, and one of its numbers and months in any order. A new invoice keeps the first and changes the second.
  A spreadsheet does the opposite, except where it cuts or rounds a number, and those are ruled out by their form. The checks against the chain run as before.
- **Tests:** `payrun.TestAMonthThatIsSavedOverTheLastIsNoDoubt`, `TestAColumnThatWasRewrittenIsNoNewMonth`, `TestACorrectionIsNoNewMonth` and `jobs.TestAMonthOfNewInvoicesNeedsNoAnswer`.
- **Not chosen:** judging each row alone. A corrected typing error, `INV-1010` for `INV-1001`, is also the next of its series. So several rows must have replaced all the paid ones.
  A column that was sorted by itself passes that, so a row is still a doubt if both its money and its reference were in the file.
- **Cost:** 16 bytes a row in the journal. A file of one row, one that keeps a paid row, and references with random letters still raise doubts.
- **Cannot be known:** a paid file whose every reference was renumbered by hand is a new month.

**Second reading,** on real processes of 86ce690. December to January raised no doubt, and swapped days and months and cut decimals did.
But `1.2.45` and `1.2.46`, saved as `01.02.1945` and `01.02.1946`, were paid again with exit 0. Both the series and the rewritings knew only the years 2010 to 2099.
A short year now stands for both centuries, may have one digit at the end of a date, and any four digits from 1900 are a year. The cases are in `TestAColumnThatWasRewrittenIsNoNewMonth` and `TestARetypedReferenceIsADoubtHoweverLittleTheChainShows`.
Four series of 89 references had the same doubts before and after. No spreadsheet was run: the saved forms were typed.
