# M16: trading resumed against stale orders after an upgrade

Status: fixed

- **How it showed.** Nobody could cancel for a window, and then the old orders traded.
- **Cause.** The pause ended for all operations at once.
- **Fix.** The rules take cancels but do not trade for twice the inbox's deadline.
- **Test.** `exchange.TestCancelsGoFirstAfterAnUpgrade`. With the fix undone, the run trades.
- **Cost.** Trading resumes that much later.
- **Other options, failed attempts and later readings:** [edition-1](../edition-1.md), [failed-before](../failed-before.md).
