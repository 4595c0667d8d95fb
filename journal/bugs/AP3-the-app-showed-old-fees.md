# AP3: the phone app kept old fees, and left the crowd fee out

Status: fixed, but for the crowd fee in Pay

| showed | cause | fix |
| --- | --- | --- |
| Once the ledger's fee had risen, a fast withdrawal waited until a reload. | Fees were read when the page opened. | A send takes the fee from `GetCursors`, which each call to the ledger asks already. |
| A withdrawal's review named an old fee. | The same. | Reviews read the fees again, and so does the open app each minute. |
| Pay said "Fee: None" for a listed asset. | It counted only the reference's fee. | None yet. Showing "up to" failed its test, since the client read a crowd fee of 0 on a devnet, and was taken out. An order's row now reads "Trading fee". |

**Why it read 0.** `GetChain` took the fee from `View.Setup`, which leaves the room out. It now asks `View.CrowdFee`. The screen has not been tried again since.

**Option that lost.** The exact crowd fee. No read says how much of the balances' room is used, and that can change before the payment is posted.

**Tests.** `web/test/app/fees.ts`. It stands in for a decree by lowering the fees in the nodes' earlier answers.
