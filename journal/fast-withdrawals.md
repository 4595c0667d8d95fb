# Fast withdrawals

## The problem

A withdrawal waits for a final root: ten minutes now, and a week at the real window. Escrow may pay under nothing less, so the money must come from a third party.
The targets were 10 s at p99, and 200 a second beside 40,000 of trade.

The payee sells its withdrawal, and the ledger pays the buyer. Posted data fixes a withdrawal, so a buyer that replays takes no risk but that of a false final root.
A conditional transfer inside the exchange would have changed the guest, and a relayer that is repaid on an oracle's word adds a party to trust. We built neither.

## What changed from the draft

Each row was decided by argument, before any code. Only the chosen side was built, so the other has no figures.

| question | the draft | built | why |
| --- | --- | --- | --- |
| sales in a purchase | 120 | 1,000 | At 200 a second, 120 needs four purchases in flight. After a crash, old and new ones can land in any mix and pass the limit, so the provider would need a write-ahead log. With one at a time, whatever was signed at a sequence number saw the whole exposure. The provider has no disk. |
| sales in a block | 1,024 | 2,000 | If a purchase could need the whole share, one sale with a tip would keep it out. |
| bad signatures | the pool checks sales last, and bars the buyer for a block | sales count toward `Submit`'s 1,024 | The pool's checks run under the state's lock. Counted so, a request costs no more than 1,024 forged sends did already. |
| the switch | an amendment | edition 2, or any act | An amendment pauses data. The state's hash already changes at the first block that no earlier release can run. |
| a deed | the buyer | also the price, block and asset | The ledger then knows each buyer's exposure, and a verifier answers for an unpaid withdrawal with no history. |
| a sale's life | 150 blocks | 15 | A client can say "nobody bought it" truly only once the offer has ended. Five minutes is too long to wait for that. |
| finding providers | open | a board at each verifier | below |

We kept the basis, though a restore's new signing id stops replays too. It also covers a rollback that nobody has declared yet, and a provider whose verifier is on the other history.
We kept the fee for a purchase that buys nothing: if an old basis made it invalid, a bid could lapse unpaid, and fill the pools for free.

## Finding providers

| option | against it |
| --- | --- |
| a list in `network.toml` | Earlier clients refuse an unknown setting. The operator would choose who may provide. |
| addresses announced on the ledger | Each provider needs a public port and a certificate, which a cluster's private authority will not give. Clients and browsers would call hosts that strangers name. |
| **providers post signed terms at verifiers, and collect sales there** | A verifier takes writes, though only into bounded memory. One that no provider lists has no quotes. |

A quote costs nothing, so anyone with funds can quote a fee of 0 and never buy. We first meant verifiers to mark such providers, but a user could then get an honest one marked by overbooking it.
Clients step up through three prices instead. That bounds the harm by the user's own limit, and does not remove it.

## Timing

Payees learn their numbers from the block that posts them. So a provider waits a third of a block after it sees one, and its purchase still makes the next.
The floor is then one block after posting: 2 to 4 s from the request. [Performance](../docs/evaluators/performance.md#fast-withdrawals) has the runs.

## Left open

- A deed of a withdrawal that never exists stays for good, for the fee of a ledger account. A block can add 2,000 of those, but only 300 accounts by sends.
- Deeds are in every ledger state until their payout, so they grow with the window, up to the outbox's room. At a week, 4,194,304 places allow 7 withdrawals a second on average, fast or not.
