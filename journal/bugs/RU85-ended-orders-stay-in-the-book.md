# RU85: ended orders stay in the book until they are swept

Status: partly fixed

**How it shows.** A revocation answers `more`. The orders that it has ended still show in `ListOrders` and the book, unmarked. Over 511 of them at the best price leave a taker `cut_short`. None of them trades.

**Cause.** A revocation [ends any number of orders at once](MK60-a-revoked-keys-orders-traded.md), but removing each takes work, and an operation's work is bounded. Reads showed the book as it is stored, and only the owner could sweep.

**Fix.** The sequencer removes ended orders unasked, anybody else may, and reads and feeds leave them out meanwhile: see [ended-orders](../ended-orders.md).

**Test.** `exchange.TestEndedOrdersAreNotListed` and `TestATakerGetsPastEndedOrders`, which now read as a verifier does and sweep as a sequencer does.
`sequencer.TestATakerGetsPastAnyWallOfEndedOrders` and `verifier.TestNoReadOrFeedShowsAnEndedOrderWithTheOperatorGone` show that the nodes do so.

**Left.** The leader sweeps between its batches. A taker in the same batch as a revocation, or as a switch that is set to a past block, still meets the wall. Such a switch's wall lasts until the next block.
The first form of `TestATakerGetsPastEndedOrders` covered that, so `sequencer.TestATakerInARevocationsOwnBatchGetsPastItsOrders` does now, and is expected to fail.
