# N3: a damaged page of history stopped the verifier

Status: fixed

- **How it showed.** A stranger's read met it, again after each restart.
- **Cause.** Any damage was fatal.
- **Fix.** The page is mended or cut out, and refilled.
- **Test.** `verifier.TestDamageToAnyFileIsMended`. With the fix undone, the run never sees it mended.
- **Cost.** Reads of that part are refused meanwhile.
- **Other options, failed attempts and later readings:** [one-follower](../one-follower.md), [failed-before](../failed-before.md).
