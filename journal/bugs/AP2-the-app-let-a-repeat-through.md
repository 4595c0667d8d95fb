# AP2: the phone app let a retyped payment through, and other slips

Status: fixed

The tests are in `web/test/app/mishaps.ts`, unless a row names another.

| showed | cause | fix |
| --- | --- | --- |
| An invoice that was typed again without its number was paid twice, with no question. | Payments with a reference were left to the chain, which compares only references. | Two payments are alike unless both have one. |
| The question also lapsed when the phone's clock jumped ahead, and the wrong date stuck to all later receipts. | The hour was the phone's, and dates kept the receipts in order. | The hour is counted in blocks since posting. Receipts have serial numbers. |
| A new phone repeated the old one's payment. | Only the phone's own receipts were searched. | The review also searches the last 200 entries. Orders and withdrawals are not searched for. |
| A request read "Not paid yet" for an invoice that had been paid. | It looks only from its own time on, since numbers get reused. | It is refused, and names the payment, if that is among the last 200 entries. |
| One request older than the verifiers' history left all at "Checking". | One read, from the oldest, served the list. | It reads from the oldest that history reaches. |
| "Unknown" stayed after a verifier had the answer. | It was taken as an end. | It is asked again for an hour. |
| Nothing said that a lost phone or paper still worked. | Only the open app revokes it. | A warning stands until it has. |
| Back, during a slow confirmation, opened the form while the payment went on. | | The arrow is gone meanwhile. The browser's own button still leaves, and the receipt then opens. |
| In a halt, a receipt promised "only in the next 10 min". | Blocks were taken for time. | It names no time while the verifier is stale (`restore.ts`). |
| The sign-up code passed for a ledger address. Only the command line can spend from there. | It is one, and the only one that a carrier has seen. | It is refused. |
| Cents could not be typed with a decimal comma. | | It is read where the phone's language has one (`number.test.ts`). Elsewhere `1,50` may be a slip for `1,500`. |
| A link's made-up asset was shown as one, and a full disk had no words. | | Both have a plain message. |

## The catalog's download

With 1,000 assets and markets, `GetChain` was 115 kB, and nodes compress nothing. It shared the link with a font of 48 kB. Verifiers now compress that one answer for browsers, and the font waits for the account. The answer is now 13 kB. At 1.6 Mbit/s and 150 ms, with nothing cached, the balance showed after 1.6 to 1.7 s in five loads, against 2.5 to 2.8 s in three before. The two changes were not timed apart.
