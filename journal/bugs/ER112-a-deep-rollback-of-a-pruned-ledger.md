# ER112: A pruned ledger that goes back far may leave no state to rebuild the exchange from

Status: partly fixed

**How it showed.** By reading, while fixing [ER104](ER104-a-lossy-act-on-a-pruned-ledger-ended-the-exchange.md). Every ledger node prunes, and goes back by more than three windows. `act` then refuses, and the chain stands still until a later disk or a whole backup is found.

**Cause.** The old disks have a window of blocks before their final state, and a verifier's older keepsakes lie further apart than that.

**Fix.** A ledger node that prunes fetches a listed verifier's snapshot once a window, checks it against its own blocks, and prunes only below it. The code calls that its anchor. Followers take one if their next block is pruned and no source helps, and `act` accepts a disk that has a sound one.

**Weighed, and not built.** More keepsakes. An image of any age needs one within a window of it, so no bounded number will do.

**Cost.** One snapshot on each such disk, and its download once a window. It is hashed as it comes, so the node never holds the state. Pruning stops while no listed verifier gives one.

A node that prunes has no archive, so the tail that narrows [ER420](ER420-a-restore-ends-a-key-without-its-successor.md) helps only through a peer that does not.

**Left.** A disk has none if it is from an earlier release, or lists no verifier. A full disk is pruned past it, since the ledger would otherwise halt.

**Tests.** `verifier.TestAPrunedDiskAloneRebuildsTheExchange`. `follow.TestAPrunedLedgerFindsAKeepsakeNearAnyCut` shows what is left, and is expected to fail.

Second reading: on real processes with TLS, ledger nodes of a chain that 80eb7e1 had founded took snapshots from that release's verifier, and one disk rebuilt the exchange with every payment.
With an older snapshot it did not ([ER250](ER250-the-only-snapshot-was-passed-over.md)). Downloads share the 64 seats for open files.
