# M8: stray quotes swallowed rows

Status: fixed

- **How it showed.** A file of four rows gave "2 of 2 rows are paid".
- **Cause.** Two stray quotes made one cell of several lines.
- **Fix.** Such a cell is refused, and its row is named.
- **Test.** `sheet.TestBadFilesNameTheRowAndCause`. With the fix undone, the run takes the file.
- **Cost.** None that was measured.
- **Other options, failed attempts and later readings:** [users-again](../users-again.md), [failed-before](../failed-before.md).
