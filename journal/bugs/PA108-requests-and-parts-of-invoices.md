# PA108: A paid request stayed unpaid, and the rest of an invoice could not be paid

Status: fixed

- **Found by** a model tester, on 80eb7e1.
- **Showed:** `INV 1004` did not count for `INV-1004`, nor did a payment from before the request. After 99.99 of 100 the last cent was refused. A request behind 30 newer ones could not be reached.
- **Cause:** the payee compared numbers more strictly than the chain did, and an invoice had only one reference.
- **Fix:** a request compares [invoices](../invoices.md), by their first alias. A looser match of the whole amount reads "May be paid". Further parts go under `1001 @42/2`, and the link asks for the rest. The list can be lengthened.
- **Cost:** a read for each payment whose reference is hashed. Earlier payments are looked for among 5,000 entries.
- **Tests:** `web/test/app/invoices.ts`. The longer list has none.
