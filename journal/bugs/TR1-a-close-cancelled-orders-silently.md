# TR1: closing a market cancelled orders with no event

Status: fixed

- **How it showed.** On real processes, `order watch` printed a bid, and nothing when `market close` cancelled it. A program that keeps its orders from the feed held it open for ever.
- **Cause.** Order events were described by walking a transaction's operations. A close is a frame of the ledger's, and has none, so it was passed over as a deposit is.
- **Fix.** The cancels of any frame that nobody signed are told as they were recorded. History had stored them, so earlier closes show too.
- **Test.** `history.TestAnOwnerIsToldWhenACloseCancelsItsOrder`, and `sequencer.TestTheProvisionalFeedTellsOfTheOrdersThatACloseCancels`.
