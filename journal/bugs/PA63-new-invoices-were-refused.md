# PA63: `pay` refused whole files of new invoices

Status: fixed

- **Found by** a tester who paid six months of invoices.
- **Showed:** with carriers' own numbering, month two flagged 3,509 of 5,000 rows. An equal payment under a hashed reference, or 50,000 lines back, needed `--since`. For `2027-11-1` after `2027-1-11`, it advised `--rest` and then refused that.
  Only 20 doubts were shown, and a flag answered for all.
- **Cause:** the state kept no trace of a reference's text, so whatever a statement did not show was a doubt. And any reference that had paid another account was one.
- **Fix:** the state keeps [aliases](../aliases.md). Another payee's reference is a doubt only at the same amount. Every doubt is written to a file, and answered in its own row.
- **Tests:** `jobs.TestAMonthOfNewInvoicesNeedsNoAnswer` and `TestEveryDoubtIsListedAndAnsweredForItsOwnRow`.
- **Cost:** with no journal, a paid row whose account and amount were both changed is a new invoice.
