# N9: a watcher exited while the unpruned node was away

Status: fixed

- **How it showed.** It advised deleting its data.
- **Cause.** One failed round was taken to mean that the block was gone.
- **Fix.** It waits.
- **Test.** `verifier.TestItWaitsForTheNodeThatKeepsAllBlocks`. With the fix undone, the run sees it exit.
- **Cost.** None that was measured.
- **Other options, failed attempts and later readings:** [one-follower](../one-follower.md), [failed-before](../failed-before.md).
