# PA115: A long invoice number that payees share has two references

Status: partly fixed

- **Found by** a model tester of [PA101](PA101-a-statement-lost-a-shared-invoice.md)'s fix.
- **Showed:** `pay` and the app post `März` for a second payee as `#HASH@42`. Whoever types `März @42`, in `transfer` or a program, posts a hash of all that. No statement can match that one to its invoice.
  The commands and the app look for both, and aliases join them. But a program's plain transfer under `März @42` does not meet the short form, and pays again.
- **Failed attempt:** `transfer` shortened what was typed. It and a program then paid the very same text twice, so that was undone.
- **Fix:** nothing in this release posts the whole hash for a new payment. `ShortReference`, in each library, makes the short form, and the commands and the app use it.
  A plain transfer refuses the long text, since shortening it would pay twice for a retry across an upgrade. One with aliases shortens it, and adds the alias that release 0.3.0 gave it.
  Edition 3 also joins the whole hash to the short form, by [a hint](RU251-a-hashed-invoice-stops-a-programs-long-ids.md).
- **Cost:** a program that sends such a text in a plain transfer must change.
- **Rejected,** on paper: going back to the whole hash everywhere, which would bring back PA101.
- **Left:** a program of release 0.3.0 still posts the whole hash, and no rule can get one hash from the other. Under edition 2 it now also misses a `transfer` of the very same text.
- **Tests:** `payrun.TestALongSharedInvoiceHasOneReference`, and the shared cases. `exchange.TestUnderEdition2AnEarlierReleaseMeetsALongSharedInvoice` is expected to fail.
- **Second reading:** `transfer` shortened a typed text, but left out the alias of release 0.3.0. So that release's `transfer_unless_similar` paid the very same text again, on real processes and under edition 3 too.
  The commands now add it, as the libraries do (`payrun.TestATextThatIsShortenedKeepsTheAliasThatAnEarlierLibraryGivesIt`). They do not where `pay` itself adds the payee's number, which would cost a payroll one more alias for each row.
  Under edition 2 that release's plain transfer did pay again, and its `transfer` command did not.
