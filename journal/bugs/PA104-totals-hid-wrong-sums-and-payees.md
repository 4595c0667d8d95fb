# PA104: A wrong total passed, and a payee called Total was dropped

Status: fixed

- **Found by** a model tester, on 80eb7e1.
- **Showed:** a `Grand total` of 50 passed over rows of 9,050. `Total Logistics`, with its account or key left out, was skipped in silence by `pay` and `onboard`.
- **Cause:** any label could equal the sum since the last one, and any cell that began with such a word was a label.
- **Fix:** totals have three ranks. A label may go on only with known words, a row with a reference is no total, `onboard` takes none from its column of names, and both commands list the rows that they read as totals.
- **Cost:** a label such as `Total freight` is refused, with advice. A payee called exactly `Total`, with no account or reference and just the sum above it, still reads as one, and is listed.
- **Tests:** `payrun.TestATotalCoversItsSubtotals`, `TestAPayeeCalledTotalIsNotTakenForOne` and `onboard.TestNoCarrierIsLostForItsNameOrItsAddress`.
