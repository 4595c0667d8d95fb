# AP3: the phone app kept old fees, and left the crowd fee out

Status: fixed

| showed | cause | fix |
| --- | --- | --- |
| Once the ledger's fee had risen, a fast withdrawal waited until a reload. | Fees were read when the page opened. | A send takes the fee from `GetCursors`, which each call to the ledger asks already. |
| A withdrawal's review named an old fee. | The same. | Reviews read the fees again, and so does the open app each minute. |
| Pay said "Fee: None" for a listed asset. | It counted only the reference's fee. | It says "up to", and when the crowd fee is due. An order's row now reads "Trading fee". |
| Paying a refused invoice "as well" showed no fee at all. | That screen had its own table. | Both share one. |
| `pay` and `transfer` paid the crowd fee without a word. | They knew only the reference's fee. | They name it. `pay` does not refuse a payer who could not afford it, since it may not be due. |

**What failed first.** "Up to" never showed, since the client read a crowd fee of 0. `GetChain` took the fee from `View.Setup`, which leaves the room out. It now asks `View.CrowdFee`.

**Option that lost.** The exact crowd fee. No read says how much of the balances' room is used, and that can change before the payment is posted.

**Tests.** `web/test/app/fees.ts`. It stands in for a decree by lowering the fees in the nodes' earlier answers. `jobs.TestPaymentsInAListedAssetNameTheCrowdFee` crowds a small exchange, and checks the payer's balance.
