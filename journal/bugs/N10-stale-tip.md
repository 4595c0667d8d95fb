# N10: a wiped verifier could answer from before its last answer

Status: fixed

- **How it showed.** Found by reading.
- **Cause.** It counted answers by address, from validators that were behind too.
- **Fix.** One rule for a fresh height counts keys that vote and are not behind.
- **Test.** `ledgerclient.TestFreshHeightCountsKeysThatRemember`. With the fix undone, the run calls an old height proven.
- **Cost.** It needs n - q + f + 1 validators, where it needed n - q + 1.
- **Other options, failed attempts and later readings:** [one-follower](../one-follower.md), [failed-before](../failed-before.md).
