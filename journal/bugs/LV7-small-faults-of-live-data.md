# LV7: small faults that a tester of live data found
Status: fixed

| fault | cause | test |
| --- | --- | --- |
| A fee account's feed of payments had its trading fees. | Only their debits were left out. | `history.TestATradingFeeIsNoPaymentOnEitherSide` |
| A relay that was catching up sent heartbeats with no stall, ahead of its books. | The stall ended with the first fresh block, and books come only with the last. | `feedrelay.TestAStallLastsUntilTheBooksHaveCaughtUp` |
| `configure --reads-only` alone did nothing, and succeeded. | It applies only to verifiers that are added. | `cli.TestReadsOnlyIsNotIgnored` |

Two more are as meant, and their documents now say so. An order that traded in part can be `dropped` with the outcome `ok`.
And Go's `CursorAt` before any read names the chain's first history, which is [LV5](LV5-a-number-names-no-history.md)'s safe default.
