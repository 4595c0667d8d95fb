# PA540: a group's total was paid if its label had the group's name

Status: fixed

- **Found by** a second reader of [PA500](PA500-a-subtotal-with-an-account-was-paid.md), on real processes.
- **Showed:** two rows for `A` were followed by `A Total`, or `Total for A`, with the same account and no reference. `pay` paid all three, and exited with 0.
- **Cause:** a label had to come first, and any unknown word after it made it a name.
- **Fix:** a cell that is the one above it, with a total's label at either end, refuses such a row too.
- **Cost:** a payee called `Acme Total` needs a reference if it follows one called `Acme`.
- **Test:** `payrun.TestARowWithAnAccountAndATotalsLabelIsNotPaid`.
