# LG60: stale quotes traded after a decree's pause, ahead of their cancels

Status: fixed

**How it showed.** A decree on caps stopped data for a window, and a maker's cancel was refused throughout. When data resumed, a taker who retried faster bought the stale quote.

**Cause.** Only an upgrade queued the frame that holds back trades.

**Fix.** From edition 2, the ledger queues it whenever data can flow again: after an amendment, a pause that is cancelled or put off, an act, or a backlog. See [eras](../eras.md#one-frame-after-every-stop).
`upgraded_height` was worked out from that frame, and would have made `pay` strict for 90 days after each. It now means only the end of edition 0.

**Tests.** `ledger.TestCancelsGoFirstAfterEveryStop` and `TestNoChunkOvertakesTheLedgersFrameInALongInbox`.

**Cost.** 60 blocks without trades after each such stop. A chain on edition 1 that has had no act keeps the fault, since its nodes may be of the release before.
