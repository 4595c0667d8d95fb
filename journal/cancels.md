# Cancels, replacements and order events

A maker could not always tell which orders it had, change one safely, or get out. [Trading safely](../docs/programmers/trading.md) has the result.

## Order events

The rules already recorded `Rested`, `Filled` and `Cancelled` for the book feed, and history stored them. What was missing was the arriving order's side of the story, and which kind of cancel it was.

| option | for | against |
| --- | --- | --- |
| record more in the rules | one source | editions 0 and 1 are frozen, and stored history would lack it |
| give each event the lots that are left | a reader needs no sums | old pages do not have that for a fill |
| **derive the rest from the operation, and give changes** | works for every edition and for old history; pages do not grow | a reader must add up, which both clients do |

Only a `replace` that is cut short needs a new record, since its size depends on earlier fills.

Two things would have left holes in a feed. A stranger's order can remove an ended one, and that transaction moves none of the owner's money, so history's index needed a term for it.
And the provisional feed said nothing of forced transactions, which have no ticket, so a forced cancel was silent there.

## Replace

"Place only if the cancel worked" mends a whole fill, and not a partial one: with 7 of 10 lots just traded, it offers 10 more. So the size counts what has traded, as in FIX's cancel/replace.
Orders already kept their first size, so this needed no state. It also lets a maker send replacements without waiting, since none depends on knowing the fills.

A refused replacement could cancel the old order, or leave it. It leaves it, because every other refusal changes nothing. For that it must not fail for want of work once the old order is gone,
so its 16 units include resting at any price. A cancel and an order cost 8 at a price that has a queue, and 16 at any other.

It names its side, and asks the account only for the difference in its hold. If markets come to run apart from accounts, the most that it can need is then known from its bytes. Flag 0x20 is left free for a lower figure.

## Cancels with no read

| the read | now |
| --- | --- |
| the key's number | A sequencer has the key table, so it serves `FindSigner`. Commands also note numbers in the user's cache. |
| a forced transaction's sequence number | A dated number: 2⁶³ and a ledger height. Under edition 1, a sequencer's word. |
| how many orders there are | 65 `cancel_all`s cover any account, and an empty one costs one unit of work. |
| an earlier order's expiry | The cancel goes past it after a second, and the order is dropped if the cancel covers it. |

**Why `Signer` does not fall back to a sequencer.** Programs give out `Signer.Account` to be paid. Anyone can add a public key to their own account, so an operator who silenced a verifier could name its own.
`Canceller` is a separate call, and signs nothing that moves money.

**Forced numbers.** The ledger cannot count them, since it has no key table and checks no signature in the inbox. A remembered count is wrong once another machine has forced anything.
Letting a cancel skip ahead in the usual count would void transactions on their way, and a thief could jump to the end. A second count that cannot pass the ledger's height has neither fault, and fits the key's cell.
Two commands could still choose one height. Their carriers share the payer's ledger sequence number, so the loser prepares its carrier again, and reads the date anew then.

**An order that a cancel overtakes.** Sending it afterwards would leave it resting after a `cancel-all`. Signing it at once with an old height keeps the order of the calls, but a transaction that has expired
loses its own cancels too. Dropping it at once would fail orders whenever a healthy verifier took a few milliseconds. So it gets a second, and is then dropped.

**The exit code.** With no verifier the command cannot know the outcome. Code 4 tells a script that money may have moved and must be looked into, which is wrong for something that is safe to repeat. It exits with 0 once the
transaction is posted, and says that this is not confirmed.

**Not done:** finding a key's number from the ledger alone. That takes a replay, as `leave` does, or an index of all keys in the rules.
