# Two ways to fill a verifier's memory

## A false snapshot

A page of a snapshot takes 272 bytes to send and 16 KiB to hold, and the root is known only at the end.

| bound | verdict |
| --- | --- |
| Bytes received. | No use: sparse pages cost 60 times their size. |
| The most cells that genesis allows. | That is the worst state, seven times the ordinary one. The outbox has no such bound either, since refunds pass it. |
| A proof of the counters cell against the final root, sent first. **Chosen.** | 1,344 bytes. It gives each region's exact extent, so a lie takes no more than the truth. |

The ledger's state in a snapshot has no such proof of its length. Its cap went from 1 GiB to 256 MiB.

## Wallet cells

They are over half of the worst state, and cost the sender nothing. We left them so, and stated the limit.

| option | why not |
| --- | --- |
| A cap, as for orders. | Filling it would be free, and would then stop every honest first payment in an asset, for good. A fill cannot be refused at all. |
| A fee for each new cell. | A payment's cost would depend on the payee's past, so a payment file could no longer be checked against a balance before it is sent. A fill has no clear payer. |
| Free a cell when it is empty. | One unit keeps it. |

None of these was built or measured. A least first payment for each asset may be the way on: it is known before sending, and makes the attack cost real money.
