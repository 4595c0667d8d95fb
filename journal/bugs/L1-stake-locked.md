# L1: a stake could not be seen or released

Status: fixed

- **How it showed.** After `watch --key` stopped, its stake stayed locked, and `balance --ledger` hid it.
- **Cause.** Only the test tools could release one.
- **Fix.** `quayside stake` shows and releases it.
- **Test.** `e2e.TestAStakeIsSeenAndReleased`. With the fix undone, the run waits for one until its time is up.
- **Cost.** None that was measured.
- **Other options, failed attempts and later readings:** [leaving](../leaving.md), [failed-before](../failed-before.md).
