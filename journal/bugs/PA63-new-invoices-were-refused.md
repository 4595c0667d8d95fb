# PA63: `pay` refused whole files of new invoices

Status: fixed

- **Found by** a tester who paid six months of invoices.
- **Showed:** with carriers' own numbering, month two flagged 3,509 of 5,000 rows. An equal payment under a hashed reference, or 50,000 lines back, needed `--since`. For `2027-11-1` after `2027-1-11`, it advised `--rest` and then refused that.
  Only 20 doubts were shown, and a flag answered for all.
- **Cause:** the state kept no trace of a reference's text, so whatever a statement did not show was a doubt. And any reference that had paid another account was one.
- **Fix:** the state keeps [aliases](../aliases.md). Another payee's reference is a doubt only at the same amount. Every doubt is written to a file, and answered in its own row.
- **Tests:** `jobs.TestAMonthOfNewInvoicesNeedsNoAnswer` and `TestEveryDoubtIsListedAndAnsweredForItsOwnRow`.
- **Cost:** with no journal, a paid row whose account and amount were both changed is a new invoice.
- **Second reading:** an answer counted for other rows, and after a restore ([CL80](CL80-an-answer-outlived-its-question.md)). On real processes, six months of 600 rows with no reference were each paid once,
  by two keys at once and with kills. So were 24 files of 2,000 invoices, while a chain of release 0.2.0 moved to edition 2.
  For 90 days after that move, a row is still a doubt if it equals a payment from before it that is hashed, or beyond the statement's last 50,000 lines.
