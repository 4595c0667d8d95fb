# M3: two keys of one account both paid a file

Status: fixed

- **How it showed.** Two machines paid one file at once, and every row was paid twice.
- **Cause.** Nothing on the chain tied the two runs together.
- **Fix.** A reference belongs to the account, whichever key signs.
- **Test.** `jobs.TestJobs/one_file_with_two_keys`. With the fix undone, the run pays 888 cents for 444.
- **Cost.** A transfer with a reference takes a cell of state and 16 units of work, and `pay` on 500,000 rows takes 6 s where it took 4.
- **Other options, failed attempts and later readings:** [references](../references.md), [failed-before](../failed-before.md).
