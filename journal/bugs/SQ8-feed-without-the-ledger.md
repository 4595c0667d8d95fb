# SQ8: a node that was cut off from the ledger never withdrew a provisional outcome

Status: fixed

**How it showed.** The feed went on sending heartbeats, long after a block had contradicted it.

**Cause.** Nothing asked whether blocks still arrived.

**Fix.** A feed is not current while its node runs no block, and the log marks a later one or the ledger is silent. It ends after 5 s of that.

**Test.** `TestAFeedEndsWhenItsNodeMissesBlocks`.

**Cost.** Feeds also end some 15 s into a halt of the ledger.
