# N11: each batch's file held the whole ledger state

Status: fixed

- **How it showed.** That was 51 MB after a million withdrawals, and a large snapshot was called damaged.
- **Cause.** The state was written whole, under a limit of 256 MiB.
- **Fix.** Files hold differences, and the limit fits 3 million users.
- **Test.** `replay.TestALargeBlobCostsItsChanges`, `TestThreeMillionUsersFitInASnapshot`. With the fix undone, the run writes 22 MB for 3; calls it damaged.
- **Cost.** The state is still compared whole in memory for each batch.
- **Other options, failed attempts and later readings:** [one-follower](../one-follower.md), [failed-before](../failed-before.md).
