# SQ522: A cancel-all that expired starved the next

Status: fixed

**Found by** a model tester, by reading.

**How it showed.** In a test of the leader, a maker's cancel-all expired, and a second in the same block left 168 of 200 orders.

**Cause.** Since [SQ113](SQ113-an-order-that-expired-starved-a-cancel-all.md) each order's gas is declared once in a block. The first
cancel-all took it, and the preview had no order left for the second.

**Fix.** A cancel-all covers an order only until its own last block. One that outlasts it gets the gas again.

**Test.** `leader.TestACancelAllThatExpiresStarvesNoLaterOne`, with posted and unposted orders.

**Cost.** Repeats with rising last blocks each declare that gas. It is charged to their key, as a `fok`'s is, so that key is refused first.

Second reading: nothing was found in the change. It was not run.
