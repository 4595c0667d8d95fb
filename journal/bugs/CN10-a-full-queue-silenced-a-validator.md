# CN10: a full queue silenced a validator that was fetching chunks
Status: fixed

**How it showed.** Found by reading. Consensus takes nothing from its queue of 1,000 while it waits for a block's chunks. In round 1, two faulty validators of seven have rations of 1,120 votes.
The test fills the queue directly. The next vote then held up its link, reports included, until the link was cut for silence. Such a node counts as away, and loses its turn as in [D17](D17-late-validators-lost-turns.md).

**Cause.** The gate had been kept from waiting for the lock of consensus, but not for room in its queue.

**Fix.** A link waits for room only until the height is decided. The message still gets in later.

**Tests.** `TestAFullQueueDoesNotHoldUpALink`, `TestALinkThatWaitsForRoomIsFreedWhenTheBlockIsDecided`.

**Cost.** One short goroutine for each vote and part.

**Not taken.** Dropping votes while a block is saved. That misses a link that began to wait just before, and leaves most commits with a bare quorum.

Second reading: by reading only, against CometBFT 0.40.1's `Reactor.Receive`. No other message waits for the lock of consensus, and its queue of statistics drains without it. A vote for the next height can still wait, but only a faulty peer sends one, and holds up its own link. Nothing found.
