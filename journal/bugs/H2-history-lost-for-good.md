# H2: history was gone once both verifiers were replaced

Status: fixed

- **How it showed.** `tx` said "may not be posted yet", and `pay` paid an invoice again.
- **Cause.** A start from a snapshot never went back for older blocks.
- **Fix.** A verifier refills history from the ledger in the background.
- **Test.** `verifier.TestShortHistoryNeverPassesForNothing`. With the fix undone, the run never becomes whole.
- **Cost.** A second state in memory meanwhile. It needs an unpruned ledger node.
- **Other options, failed attempts and later readings:** [whole-history](../whole-history.md), [failed-before](../failed-before.md).
