# PA722: two runs at once paid a row and its rewriting

Status: partly fixed

- **Found by** a model tester, on real processes, with no fault.
- **Showed:** two keys ran a file and a spreadsheet's copy together. `2027-03` and `Mar-27` were both paid, and so were a number of 16 digits and its cut form. Both runs exited with 0.
- **Cause:** only the command's check compared rewritings, and neither check could see the other's payment.
- **Fix:** in `pay`, a row that could be a date, a time or a long number carries one alias that all such rows share. The rules refuse it only if an equal one came after its check. The run then checks again, and asks or sends it anew.
- **Cost:** one more alias for such a row. Honest equal rows of two runs take another round.
- **Test:** "a file and a spreadsheet's copy at once" in `jobs`.
- **Left:** of a file's equal rows only the first carries it, or a month of equal daily invoices would take 30 rounds: `payrun.TestEachOfTwoEqualRowsIsRefusedIfItsRewritingRacesIt` is expected to fail.
  Nor does a row with three aliases already. `transfer`, the app and programs send none, since they would fail for an honest equal payment. A correction, as `INV-7` for 390 against `inv-7` for 400, cannot be caught, since the rules compare only equal amounts.

Second reading: on real processes under editions 2 and 3, two keys paid a year of equal daily rows each, at once. A run of 0.3.0 was killed midway, and this release finished it. Each row was paid once.
