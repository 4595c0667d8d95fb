# RU85: ended orders stay in the book until they are swept

Status: partly fixed

**How it shows.** A revocation answers `more`. The orders that it has ended still show in `ListOrders` and the book, unmarked. Over 511 of them at the best price leave a taker `cut_short`. None of them trades.

**Cause.** A revocation [ends any number of orders at once](MK60-a-revoked-keys-orders-traded.md), but removing each takes work, and an operation's work is bounded. Reads showed the book as it is stored, and only the owner could sweep.

**Fix.** The sequencer removes ended orders unasked, anybody else may, and reads and feeds leave them out meanwhile: see [ended-orders](../ended-orders.md).

**Test.** `exchange.TestEndedOrdersAreNotListed` and `TestATakerGetsPastEndedOrders`, which now read as a verifier does and sweep as a sequencer does.
`sequencer.TestATakerGetsPastAnyWallOfEndedOrders` and `verifier.TestNoReadOrFeedShowsAnEndedOrderWithTheOperatorGone` show that the nodes do so.

**Second fix.** The leader swept only between its batches, so a taker in a revocation's own batch met the wall. That of a switch which was set to a past block lasted until the next.
A batch is now split before the first order that follows such a transaction, and the leader sweeps between the parts. No rule changed.
`sequencer.TestATakerInARevocationsOwnBatchGetsPastItsOrders` and `TestATakerGetsPastTheOrdersOfASwitchThatIsSetToAPastBlock` both failed before.

**Left.** A batch is split three times at most, and searches get an eighth of the leader's time. Without those bounds, anybody who alternated cheap grants with orders could make the leader write a frame for each.
`TestATakerGetsPastTheFourthRevocationOfABatch` is expected to fail.

**Weighed since,** on paper, and not built. Refusing takers past the third split lets four cheap grants in each batch shut them out, and putting off the revocations lets those delay an owner's.
Running them last in their batch lets a taker trade with orders whose revocation came first. Each is worse than `cut_short`.
