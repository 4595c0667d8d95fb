# ER104: A lossy act on a pruned ledger ended the exchange

Status: fixed

**How it showed.** A model tester, on 80eb7e1. Every ledger node pruned, a few blocks were lost, and `act --lossy` signed. Each verifier set its sound state aside, and waited for block 1 for ever. With a lucky keepsake the chain went on, but unarchived history was lost.

**Cause.** A keepsake was made every six windows, and pruning may keep one. Nothing took history back, and `act` never looked at pruning.

**Fix.** Where the ledger prunes, a keepsake is due whenever the final state has moved by half a window, and the newest six all stay. The folder that was set aside lends its history up to the cut. A drafter that has pruned refuses unless a listed verifier says that it has a state to go on from. A model tester of the fix found that a challenger's counted, which no other node can fetch; it no longer does.

**Weighed, and not built.** Salvaging the final state from the files that were set aside. That state is past the cut as soon as one batch has become final in the lost blocks, and its older images are deleted by then.

**Cost.** On such a ledger, six more snapshots on each verifier's disk, and one written every 5 minutes. History that is taken back counts as on trust.

**Left.** [ER112](ER112-a-deep-rollback-of-a-pruned-ledger.md).

**Tests.** `verifier.TestAChallengerOutlivesALossyRestoreOfALedgerThatPrunes`, `history.TestHistoryThatWasSetAsideIsTakenBackAsFarAsTheCut`.
