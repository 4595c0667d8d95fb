# Grants, and the end of a key's orders

A stolen trading key could lose all that its account held ([M17](bugs/M17-trading-key-called-safe.md)), and its orders outlived its revocation ([MK60](bugs/MK60-a-revoked-keys-orders-traded.md)).
[The rules](../docs/users/exchange.md#grants) have the result.

## What to bound

| option | verdict |
| --- | --- |
| a band around a price | No bound. In an earlier trial, single lots within 1% took 9,900 of 10,000 units. |
| an allowance of each asset | A hard bound with no price, but the key can then trade only what it may lose. An account of its own already does that. |
| a price, a loss and a last block | The first design. It is unbounded in two ways, below. |
| **a price, a loss and a position** | Built. |

The first design measures each grant against its own price. Two stolen keys with grants at 105 and 100 can buy at one and sell at the other for ever, and neither sees a loss. So can one key in three markets whose prices
disagree by a tick. A last block does not help, since that takes seconds. A limit on the position ends every such cycle: `TestGrantsAtTwoPricesCannotBePumped` loses 50 where it would lose 500 in its 100 rounds.
It also bounds what a stale price hides, which was the last block's job, so there is none. A grant that lapsed would also have stopped a maker during a pause in which its owner could not renew it.

The first design credited only unfilled lots. A maker quoting around 26 under a grant at 25 would then use up its budget on every buy, though each sale won it back. So gains count, down to a loss of nothing.
They go no further, or a thief could lose a year's profit too.

Checking only when an order is met would need no reserve, but the book would show quotes that cannot trade. So an order reserves its worst loss and its lots when it is placed.

The commands ask for the loss and the prices, and make the position ten times the loss. A default price from the book would let a stranger in an empty market choose it.

## Keys with no grant

| option | against |
| --- | --- |
| no limit until the account has a grant | unsafe by default, and one grant would stop the account's other programs |
| a new flag for a limited key, which new clients set | every other client goes on making unlimited keys |
| **a new trading key is limited, unless it has a flag** | a program that adds a key and trades gets `no_grant` until it sends a grant |

Keys from before the upgrade keep working. Limiting them would have stopped every maker at once, and nobody can choose their prices for them.

## Ending orders

An account can have 65,535 orders, and a transaction can remove 1,023.

| option | against |
| --- | --- |
| the client repeats `cancel_all` | A thief trades between the transactions, other clients do nothing, and the account's other programs lose their orders. It is all that edition 1 allows. |
| a list of each key's orders | two more cold writes for every order and cancel, and still too many to remove in one step |
| only check when an order is met | funds stay held, and the book shows orders that are gone |
| **end them at once, and sweep** | an account's other orders cost work to pass over |

An order names its key and its grant, in bytes that were unused. A fill reads one more cell, which says whether the maker's account has a sweep under way. Only then does it read the key.
That cell is written only by revocations, grants and sweeps, and a grant lies in its market's own cells, so a market can still run apart from accounts.

A new grant ends the old one's orders in the same way. Otherwise lowering a limit would leave a ruinous order resting, and the reserve would mix two prices.

## Costs, and two wrong guesses

**A revocation's one unit of work did not cover its search.** With two markets, one that ended nothing took 890 of the 1,000 instructions allowed for a unit, and it grew with the markets and the depth of the first order.
Raising its price would have starved revocations that were accepted before the upgrade. Now the first order is paid for before it is sought: 708, whatever the markets.

**Looking a grant up by its key was thought cheap enough.** It was in the machine, but not on a cold book, where it made the slowest block about half as slow again. A grant is freed only after all its orders, so
an order can point to it, and that cell is fetched ahead. Nanoseconds for a unit of work, with 400,500 makers and 3.6 million orders:

| | no grants | a grant each, by search | by pointer |
| --- | --- | --- | --- |
| cancels | 205, 205 | 300 | 174, 182 |
| cancel-alls | 167, 122 | 191 | 142 |
| fills | 140, 117 | 238 | 164 |
| long sweeps of the book | 157, 132 | 197 | 153 |
| replacements | | 201 | 163 |
| new grants that end 9 orders | | | 163 |

Each figure is one run of `go test ./internal/core/exchange -run - -bench 'ColdBook/edition2|ColdGrants' -benchtime 1x`, on 3 cores of a busy AMD EPYC. So the slowest case is no slower than before, within that noise.
The drill's hostile operator does not use grants. In the machine, the dearest step is now an order that joins a queue under a grant, at 974 instructions for a unit.

## Tests

`workload.Dealing` draws traffic that gets as far as these rules, which evenly random operations seldom do. `machine.TestGuestNativeAndModelAgreeOnDealing` runs it in the guest, natively and in the audit's model,
across the upgrade. The model keeps no reserve: it adds up the open orders each time. The same engineer wrote it and the rules, so it checks the code and not the design.
