# ER118: A refill stalled for a week, or began again after an outage

Status: fixed

**How it showed.** A model tester, on 80eb7e1. Under a long window, a refill stood at its last block until that period was final, and then stored its batches as undecided, which borrowers called false. And a store's restart deleted a refill's checkpoint.

**Cause.** The gap's last block waited for the stories of its batches, and judged a whole period by roots that ended with the gap. A block counted as pruned though the one node that keeps it was only away.

**Fix.** Under a long window those stories are left to the check of the trusted roots, which reaches them. The checkpoint goes only if every ledger node answers, and all prune.

**Tests.** `verifier.TestARefillWaitsForNoPeriodToBeDecided`, `TestARefillKeepsItsCheckpointWhileTheOnlyNodeWithItsBlocksIsAway`.
