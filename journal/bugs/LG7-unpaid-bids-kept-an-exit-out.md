# LG7: bids that were never paid kept a forced exit out

Status: fixed

**How it showed.** 33 keys filled a pool's 8 MiB with large inbox transactions at a high tip. Each then sent a backing that locked the same money. Backings go first in a block, so the bids never paid, and an exit got `pool_full` in every block.

**Cause.** The pool kept bids that a later backing had left unfunded, and all sizes shared one room.

**Fix.** A backing now drops the bids that it unfunds. That alone leaves a race, since the backings can come just before the block. So transactions of up to 16 KiB, which any single forced one fits, are bounded only by their count, and larger ones cannot push them out.
The same trick now needs over 1,000 new bonds in each block, each locked for a window. Refusing the backing instead was rejected: a verifier's own stuck payment could then keep it out of a window.

Larger ones could still lose that race. So once a pool has turned one away for want of room, a backing no longer voids its signer's large bids. The backing sits out one block, in which they are paid or outbid, and they are dropped after it.

**Tests.** `ledger.TestBidsThatAreNeverPaidKeepNoExitOut`, `TestBidsThatKeptALargeTransactionOutCannotBeVoided`.

**Cost.** A pool may hold 32 MiB more. In a crowded pool, a new stake waits one block if its own key has offered the same money in a transaction of over 16 KiB.

Second reading: the first limit, 4 KiB, still let one transaction of 256 operations be kept out. The test now has that case. Only pools changed, so blocks replay as before.

Second reading of the wait: on a real node, 33 large bids kept an honest one out, and their backings came before the block. One bid was paid in that block, and the next took the honest transaction and the other 32 backings.
