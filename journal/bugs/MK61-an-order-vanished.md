# MK61: an order left the book, and nothing said so

Status: fixed

- **How it showed.** An account with sells of 1,000 credits resting bought one. The rule against self-trades cancelled both sells. The command, the posted transaction and the feeds named neither.
- **Cause.** The rules recorded each change of a book, but the API told only of trades and price levels.
- **Fix.** [Order events](../cancels.md#order-events), in posted operations, a feed of their own, the provisional feed and the commands' text.
- **Test.** `history.TestOrdersRebuiltFromAnAccountsFeedsAreTheStates` compares after each of 720 seeded blocks, in all three editions. `jobs.TestAMakerKnowsItsOrdersAndBoundsItsKeys` does it through three feeds of a real cluster.
- **Cost.** Full transactions are longer in the API. History is no larger.

Second reading: held. A Go and a TypeScript follower each applied 9,313 events on real processes, and ended with the orders that `ListOrders` gave. The run had the upgrade from edition 1, self-trades, new grants, a stranger's order that met ended ones, and a killed verifier and sequencer.
