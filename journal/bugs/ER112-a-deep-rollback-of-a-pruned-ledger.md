# ER112: A pruned ledger that goes back far may leave no state to rebuild the exchange from

Status: open

**How it showed.** By reading, while fixing [ER104](ER104-a-lossy-act-on-a-pruned-ledger-ended-the-exchange.md). Every ledger node prunes, and goes back by more than three windows. `act` then refuses, and the chain stands still until a later disk or a whole backup is found.

**Cause.** The old disks have a window of blocks before their final state, and a verifier's older keepsakes lie further apart than that.

**What is left to try.** A ledger node that prunes could hold a snapshot of the exchange, and prune only below it. Every image would then be whole by itself.

**Test.** `follow.TestAPrunedLedgerFindsAKeepsakeNearAnyCut`, expected to fail.
