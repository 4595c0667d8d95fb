# M4: next month's file was called paid

Status: fixed

- **How it showed.** A new file saved over a paid one gave "3 of 3 rows are paid", and two carriers got nothing.
- **Cause.** The journal was trusted for any file of that name.
- **Fix.** Where rows have no reference and could be either, `pay` stops and asks.
- **Test.** `jobs.TestJobs/next_month`. With the fix undone, the run says "2 of 2 rows are paid".
- **Cost.** Such a file needs references or `--new NAME`.
- **Other options, failed attempts and later readings:** [users-again](../users-again.md), [failed-before](../failed-before.md).
