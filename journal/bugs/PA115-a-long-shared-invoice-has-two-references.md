# PA115: A long invoice number that payees share has two references

Status: open

- **Found by** a model tester of [PA101](PA101-a-statement-lost-a-shared-invoice.md)'s fix.
- **Shows:** `pay` and the app post `März` for a second payee as `#HASH@42`. Whoever types `März @42`, in `transfer` or a program, posts a hash of all that. No statement can match that one to its invoice.
  The commands and the app look for both, and aliases join them. But a program's plain transfer under `März @42` does not meet the short form, and pays again.
- **Failed attempt:** `transfer` shortened what was typed. It and a program then paid the very same text twice, so that was undone.
- **Left to try:** shortening it in the libraries too, after a release in which they refuse it, so that no retry spans the change.
- **Test:** `payrun.TestALongSharedInvoiceHasOneReference`.
