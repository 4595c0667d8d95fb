# RU104: A market buy overflowed at its own price

Status: fixed in edition 3

- **Found by** a model tester, on 80eb7e1.
- **Showed:** a funded market buy, with the highest price as its own, answered `overflow` once lots × tick passed 2³².
- **Cause:** its value was checked before its slippage had tightened its price.
- **Fix:** edition 3 first lowers such a price to one that fits. A turn's draw does the same, and so still needs no look at the book.
- **Cost:** none. Edition 2 is frozen, and still refuses the order.
- **Not built:** clients could lower the price for edition 2. The commands and `WorstPrice` already take it from the book, and the refusal costs nothing.
- **Test:** `exchange.TestAMarketBuyAtTheHighestPriceIsValuedAtItsSlippage`. Its run under edition 2 is expected to fail.
