# H3: history lasted 1.5 hours by default

Status: fixed

- **How it showed.** At 40,000 a second there could be no monthly statement.
- **Cause.** The default budget was 16 GiB.
- **Fix.** All is kept while the disk has room, and an alert comes first.
- **Test.** `verifier.TestAllHistoryIsKeptByDefault`. With the fix undone, the run finds that limit.
- **Cost.** 72 bytes of disk for each transaction.
- **Other options, failed attempts and later readings:** [whole-history](../whole-history.md), [failed-before](../failed-before.md).
