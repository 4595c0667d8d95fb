# N2: a rebuilt challenger that had once lost staked nothing

Status: fixed

- **How it showed.** On an empty disk it backed no new batch.
- **Cause.** It met its old loss in replay, and took it for a fault of its own.
- **Fix.** An old loss no longer counts.
- **Test.** `verifier.TestARebuiltVerifierStakesAgain`. With the fix undone, the run backs nothing.
- **Cost.** None that was measured.
- **Other options, failed attempts and later readings:** [challenger](../challenger.md), [failed-before](../failed-before.md).
