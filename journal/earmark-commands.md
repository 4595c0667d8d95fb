# Earmarks in the commands

[The rules](earmarks.md) make a release safe to send twice, since it names what remains. A command that is given twice reads twice, so
`earmark release INV-7 100 USD` would still pay 200. And `pay` took any used reference for a payment.

| question | option | why, or why not |
| --- | --- | --- |
| How is a part released only once? | a journal on disk, as `pay` has | Another machine lacks it. |
| | refuse a part that equals the last | It needs history, and equal instalments are usual. |
| | **a part is of the whole amount, unless `--of` says what remains** | The command line then names the state, as the operation does. A first part needs no flag. |
| Which earmark does `INV-7` name? | the open one among its spellings and parts | Repeated later, the command would release `INV-7 @42/2`. |
| | **only that very reference** | Others are named in the error. If another payee has an open invoice of that number, `--to` is needed. |
| What does `pay` do with an earmarked row? | release it | A payment file does not say that the load has come. |
| | **refuse the file, or ask if the spelling differs** | A partly returned earmark is compared both as what was released and as its whole amount. A wholly returned one raises no doubt, so its next part can be paid. |
| Where does a statement put a note? | in `reference` and `invoice` | Whoever matches invoices by that column would take it for paid. |
| | **in five columns of its own, with no credit or debit** | Sums and matches of the old columns stay right. |

The manual's first draft named accounts that a new devnet does not have. Its test passed, on a chain that had them, and every line failed by hand.

## Time

`go test ./e2e/jobs -run TestAShipperPaysOnDelivery -full -v`, once, with the command's start included. The machine's 32 cores were 56% busy,
those of the test were shared, and the host withheld 2%.

| open earmarks | `earmark list` | `balance` |
| --- | --- | --- |
| 10 | 0.15 s | 0.13 s |
| 100,010 | 1.2 s | 0.59 s |

`balance` and `leave` list the payer's earmarks to learn their sum, and only if the account holds something.
