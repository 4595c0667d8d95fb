# M5: equal amounts under new references were refused

Status: fixed

- **How it showed.** April's file was refused after March's, and `--again` dropped the guard for every row.
- **Cause.** Payments were told apart only by payee and amount.
- **Fix.** A row is known by its reference.
- **Test.** `jobs.TestJobs/next_month`. With the fix undone, the run refuses February.
- **Cost.** A transfer with a reference takes a cell of state and 16 units of work, and `pay` on 500,000 rows takes 6 s where it took 4.
- **Other options, failed attempts and later readings:** [references](../references.md), [failed-before](../failed-before.md).
