# Order types and fees

## Fees

| question | choice | why |
| --- | --- | --- |
| Which asset? | The quote, for both sides | A fee in the base would leave buyers odd lots. |
| Round which way? | Up, for each trade | At 0.02%, a lot worth 25.00 pays half a cent. Rounded down, orders of one lot would trade free. |
| What does a bid hold? | Each lot's fee, rounded up | It is the true worst case, and linear in the lots, so a partial fill needs no record of what was held. The fee on the whole order, rounded once, falls short when it fills a lot at a time. |
| Where do fees go? | Into the market's cell, until `collect_fees` | One account's cell in every fill would tie all markets together. |
| The highest rate? | 1% | The admin key may never take money, and a taker pays the rate of the moment when its order lands. |
| Rebates? | None | A resting order keeps its rate, so a rebate could outlive the taker's fee that pays for it. |

Fees count as a grant's losses. Otherwise a thief could trade back and forth at the grant's price until the account was empty.

## Fill-or-kill

A queue's total is no use, since it counts ended orders and the taker's own. The guest cannot undo. So the order looks at each one first, and pays then for meeting it too.
Paying as it traded would let a frame with too little work leave half of it filled. It can therefore meet 255 orders, where others meet 511.

## Market orders

A client alone can turn slippage into an `ioc` price, from a book that is a block old. The rules alone can measure from the best price on arrival, which is worth nothing if the makers have just left.
An order therefore has both, and takes the tighter. Measuring from the front of the book would have let an ended order set the limit, so it looks for the first that it can trade with.

## The dead man's switch

It is one deadline for each account, in the cell that matching already reads for sweeps. One for each key would cost a further cache miss in every fill. One for each market would need a heartbeat for each.

It stays tripped until it is set again. If it reset itself once the orders were gone, an order's outcome would depend on how far the sweep had come, and a dead program's delayed quotes would rest with no guard.

## Replace

It already kept an order's place when only the size fell. A new last block counts as a new order, since any key can lower a size with no grant, and must not lengthen another key's order so.
