# PA720: a group's total was paid in other layouts

Status: fixed

- **Found by** a model tester, on real processes, after [PA540](PA540-a-groups-total-was-paid.md).
- **Showed:** `pay` paid two invoices and their total if the name was only in the group's first row, the total stood on top, its label was in the invoice column, or it had `-` there.
- **Cause:** a total with an account was known only by its label and the cell above that. Any text passed for a reference.
- **Fix:** a row is refused if it is the sum of its account's rows above or below, and stands out from them: by a word such as Total, or by having no reference where two or more have one. A placeholder is no reference.
- **Not taken:** the sum alone, which would refuse 50, 50 and 100 in a file with no references. A total with no known word, among rows with no references, is just such a file, and is paid.
- **Cost:** a real payment that fits must be moved, or given a reference.
- **Tests:** `payrun.TestAGroupsTotalIsKnownByItsSum` and `TestARowWithAnAccountAndATotalsLabelIsNotPaid`.

Second reading: on real processes under editions 2 and 3, payees called Total, blank names and rows of 9, 9 and 18 with no references were paid. Long numbers showed [PA790](PA790-a-long-number-counted-as-no-reference.md).
