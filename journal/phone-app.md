# The phone app

Most of the 3 million users have no command line. A phone differs from the programs that the clients were written for: its page is killed
at any moment, it runs in several tabs, its link drops, and it gets lost. The app must never pay twice through any of that, and must load
within 2 s at 1.6 Mbit/s. The options that lost below were argued, and not built.

## Paying once

| option | why not |
| --- | --- |
| The client's `Signer` | Its outbox is in memory. After a reload the page cannot tell a payment that never left from one that a sequencer still holds, and two tabs race for a nonce. |
| A made-up reference on every payment | Withdrawals and orders have none. It also fills the room for references, and shows on statements. |
| **Save the signed bytes first** | Chosen. One nonce runs once, whatever the operation. |

The bytes go to IndexedDB, with strict durability, under a Web Lock that also covers the choice of nonce. Any tab may send them again, and
only a verifier's answer settles them. Following takes no lock, since a phone suspends a background tab with its locks held. Each update
compares a revision instead.

Every transaction but a cancel names a last block. Without one, a payment that was stuck on a phone could go out days later, after its
sender had paid some other way, and the app could never say "not sent".

The nonce does not stop a person who sees no answer and types the payment again. So an equal one within the hour needs a tick.

## Which key opens the account

A new account has no money, and a second key has a fee.

| option | why not |
| --- | --- |
| The phone's key opens it, and adds the spare later | Money can arrive while the app is closed. If the phone is lost then, the paper is worthless. |
| The operator opens it, and sends the fee too | The same gap, until the app is next opened. |
| **The spare key opens it** | Chosen. The paper works from the first block, and finds its account with no number. |

The phone holds the spare as a non-extractable key until the account can pay for the phone's own. Signing up and taking over are then one
path. The cost: a phone that is stolen before then has the spare. A new phone that finds no other key warns of that.

The paper has 128 bits and a 32-bit check, as 32 characters of Crockford's base 32. Twelve words would need a list of 2,048 in the first
download, and have only 4 bits of check. A new spare is added in one transaction and the old revoked in the next, since the operations of
one transaction fail separately.

## Fast withdrawals

Only the payee's key can sell a withdrawal. The client's `withdrawFast` therefore pays the signer's own ledger address. On a phone, that
would leave the money under a key that cannot be copied, and that the spare cannot replace.

So the withdrawal pays a *purse*, which sells it and sends the price on. A purse is derived from the spare's secret and the phone's public
key. A new phone reads the old phones' keys from the chain, and so finds what they left. One purse for all phones would have let a revoked
phone take later withdrawals. The send costs one ledger fee, in asset 0, which is why no other asset goes fast.

A purse cannot be revoked, and a paper can be replaced while its money is on its way.
[AP901](bugs/AP901-a-purse-went-to-the-wrong-account-or-to-nobody.md) has what follows from that, and the designs that lost.

## Earmarks

A release names the remainder, so the same bytes or the same review act once. That does not stop a person who loses the answer, sees a
smaller remainder and types the same part again. So an equal release within the hour needs a tick too, whether this phone, another or the
arbiter made the first.

| option | why not |
| --- | --- |
| A client's `release(reference, part)`, which reads and then signs | A program that runs twice reads the new remainder, and pays twice. The operations take the earmark as it was read. |
| A form of its own for setting money aside | It would repeat all that the payment form knows of parts, retyped numbers and links. It is a choice on that form. |
| "Funded" for any earmark under a request's number | Anybody can earmark a cent. The five largest must cover what is owed, and each shows its payer, arbiter and end. |
| Adding all payments to what remains set aside | The two are read apart, so a release of half counted twice until the next reading. Only payments as old as that reading are added. |
| Listing the newest first, as the verifier does | Cents would push a load off the screen. The app reads five pages, and lists its own and then the largest. Enough of them still hide an older one, which then reads as not funded. |

## Wrong guesses

- Any `RestoredError` reloaded the page. A sequencer that has seen a restore before the verifiers would have kept it reloading, and a
  dishonest one for ever. Now only a verifier's does.
- Signing was refused while the verifier was stale. But an old height only shortens a transaction's life, so the refusal protected nobody.
- `devnet` stopped if the app could not be served. That would have broken chains whose addresses no browser can call.
- The browser tests took 113 s in a row, nearly all of it waiting for blocks. Three at a time, they took 77 s.

## Loading

The welcome page needs no node, and the trading screens load when they are opened. Earmarks took the first download to 145 kB, against a
limit of 140. So one later file has requests, keys, statements, an earmark's page and the QR encoder. With a file for each of most, the
shared code fell into seven pieces that compressed worse, and came to 139.8 kB. Most of the first download is the client and its
protobuf runtime. A returning user's balance waits for four more round trips, two of which are CORS preflights. Connect's GET requests
would save those two, and were not tried. [Its page](../docs/operators/app-hosting.md#speed) has the figures.
