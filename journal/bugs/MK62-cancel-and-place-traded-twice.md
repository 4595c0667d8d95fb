# MK62: the documented cancel-and-place traded twice

Status: fixed

- **How it showed.** A maker moved a sell of 10 lots just as it filled. The `cancel` answered `no_such_order`, and 10 more lots rested.
- **Cause.** Each operation of a transaction has its own outcome, and there was no other way to change an order.
- **Fix.** [`replace`](../cancels.md#replace), which the clients' pages and the example maker now use.
- **Test.** `exchange.TestAReplacementOfAFilledOrderPlacesNothing`, `TestAReplacementNeverTradesMoreThanItsSizeInAll`, `TestAReplacementKeepsItsPlaceOnlyIfItJustShrinks`, and a story in the clients' shared cases.
- **Cost.** It needs edition 2. A `replace` that lands after its last block does nothing, so the old order stays, and the outcome says so.

Second reading: held. On real processes, 30 false roots with a wrong host call in a frame of a `replace`, a grant, a sweep, a revocation or a transfer with aliases all lost by proof.
