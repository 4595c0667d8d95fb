# RU400: An invoice was paid again if one of its parts came from a program

Status: fixed

- **Found by** a model tester, on real processes.
- **Showed:** a program paid 40 under `INV-15` with a plain transfer, and the app the other 60. `pay` and `transfer` then paid 100 under `INV 15`, with no doubt.
- **Cause:** the commands summed an invoice's parts by their first alias, and passed over a payment that had none.
- **Fix:** such a payment gets its aliases from its text in the statement. If that cannot be read, a row is in doubt when the payment is just what the known parts leave of it.
- **Cost:** the commands read the statement whenever a program has paid a row's payee a smaller amount. Parts of which none has aliases or can be read are still found only under the row's own spellings.
- **Tests:** `payrun.TestAnInvoicesPartsAreSummedWithAliasesOrWithout` and `jobs.TestAnInvoiceThatWasPaidInPartsIsNotPaidAgain`.

Second reading: by reading and by its tests, nothing was found.
