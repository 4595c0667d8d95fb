# PA109: A new phone repeated the old one's withdrawal or order with no question

Status: fixed

- **Found by** a model reader of [AP2](AP2-the-app-let-a-repeat-through.md), on 80eb7e1.
- **Showed:** only payments were looked for, and only among 200 entries.
- **Cause:** the search belonged to the payment screen.
- **Fix:** every confirmation searches the last hour's statement and the open orders, again just before it signs, and needs a tick.
- **Cost:** two to four more reads for each confirmation. It covers 50,000 entries, and 50 orders that could be the same.
- **Tests:** `web/test/app/invoices.ts`.
