# PA500: a subtotal that repeated its account was paid

Status: fixed

- **Found by** a model tester, on real processes.
- **Showed:** a report that was grouped by carrier had `3,Subtotal,3000.00,USD,` under each. `pay` paid 7,000 USD for 3,500 of invoices, and exited with 0.
- **Cause:** it looked for a label in other cells only if the account's was empty.
- **Fix:** a row with an account and a total's label is refused, unless it also has a reference. To read it as a total would drop a payee called Total.
- **Cost:** such a payee, or a note such as `Total due`, now needs a reference in its row.
- **Test:** `payrun.TestARowWithAnAccountAndATotalsLabelIsNotPaid`.

Second reading: `Acme Total` and `Total for Acme` were still paid, which is [PA540](PA540-a-groups-total-was-paid.md).
