# PA100: The app paid an invoice twice if its number had served another payee

Status: fixed

- **Found by** a model tester, on 80eb7e1.
- **Showed:** `INV-88` to A, `INV-88` to B and then `inv-88` to B were all posted, with no question.
- **Cause:** the app made its aliases from `INV-88 @11`. `pay`, the app and two statements each had their own idea of that ending.
- **Fix:** [an invoice is defined once](../invoices.md). Every library takes the ending off before it makes aliases. The app also warns of a remembered payment with a like number, whatever its amount, and both it and `pay` know the aliases that 0.3.0 made.
- **Cost:** one more read in the app's review. A program that sends `1001 @42` itself now makes other aliases than 0.3.0 did.
- **Tests:** `invoices` in the shared cases, which five programs pass; `web/test/app/invoices.ts`; `payrun.TestASharedInvoiceThatAnEarlierReleasePaidIsNotPaidAgain`.
- **Second reading:** the commands took an invoice's second part for its first, and refused it (`TestAnInvoicesSecondPartIsNotItsFirst`).
