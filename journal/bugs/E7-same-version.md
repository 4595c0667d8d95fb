# E7: two releases had one version

Status: fixed

- **How it showed.** `status` could not show who lacked a fix.
- **Cause.** The number was not raised.
- **Fix.** It is, and a test holds it to the changelog.
- **Test.** `operate.TestInit`. With the fix undone, the run finds that it is not the newest.
- **Cost.** None that was measured.
- **Other options, failed attempts and later readings:** [failed-before](../failed-before.md).
