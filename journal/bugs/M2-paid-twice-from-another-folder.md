# M2: `pay` paid rows again from another folder

Status: fixed

- **How it showed.** Part of a paid file, or a copy of it, was paid a second time with exit 0.
- **Cause.** `pay` guessed from a local journal and the last lines of a statement.
- **Fix.** The rules let an account pay under a reference only once, and `pay` asks the chain.
- **Test.** `jobs.TestJobs/one_file_in_two_folders`; `exchange.TestAReferenceIsPaidOnceByAnAccount`. With the fix undone, the run pays 2,000 rows again; answers `ok` twice.
- **Cost.** A transfer with a reference takes a cell of state and 16 units of work, and `pay` on 500,000 rows takes 6 s where it took 4.
- **Other options, failed attempts and later readings:** [references](../references.md), [failed-before](../failed-before.md).
