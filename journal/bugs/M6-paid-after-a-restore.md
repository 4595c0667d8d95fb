# M6: rows were called paid on a ledger that had lost them

Status: fixed

- **How it showed.** After the ledger was restored from an earlier backup, `pay` said "2 of 2 rows are paid".
- **Cause.** A local file decided what was paid.
- **Fix.** The chain decides, and the journal is a cache.
- **Test.** `jobs.TestAChainFromABackupIsPaidAgain`. With the fix undone, the run leaves the rows unpaid.
- **Cost.** A transfer with a reference takes a cell of state and 16 units of work, and `pay` on 500,000 rows takes 6 s where it took 4.
- **Other options, failed attempts and later readings:** [references](../references.md), [failed-before](../failed-before.md).
