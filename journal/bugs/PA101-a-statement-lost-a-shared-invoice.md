# PA101: A statement could not be matched to a long invoice number that payees shared

Status: fixed

- **Found by** a model tester, on 80eb7e1.
- **Showed:** for all payees but the first, the `invoice` column had neither `März 2027` nor its hash.
- **Cause:** the payee's number was added before the reference was hashed.
- **Fix:** only the invoice's number is hashed, and the payee's [stays readable](../invoices.md).
- **Cost:** payments that are already posted stay as they are. To `pay` of 0.3.0, a row that was paid in the new form is a doubt.
- **Tests:** `payrun.TestInvoicesAreThoseOfTheSharedCases`.
