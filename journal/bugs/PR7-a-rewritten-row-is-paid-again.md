# PR7: with no journal, a rewritten row is paid again

Status: partly fixed

**How it shows.** **With no journal, `pay` pays a row again if its reference was replaced outright, or both its account and its amount were changed.**
A model found it by reading: item 22 of [the contradictions](../one-list.md#the-contradictions).

**Cause.** Only the journal knows which file a payment came from. On the chain, such a row looks like a new invoice. The test has the replaced reference; the other case is from the manual.

**Fix.** The chain does show which payments shared a transaction. If one paid a row of this file, the others came from the same file. One that no row asks for is then compared with the unpaid rows, by money and by reference, as the journal's are.

**Test.** `jobs.TestARewrittenRowIsADoubtWithNoJournal`, on real processes.

**Cost.** A new file that repeats a paid row, and has a new invoice equal to one that was paid beside that row, raises a doubt.

**Left.** With no unchanged row in its transaction, the file and the chain are just what a new invoice would give, and those must raise no question ([PA63](PA63-new-invoices-were-refused.md)).
Nor is a transaction seen beyond the statement's last 50,000 lines. `payrun.TestALoneRowWithAReplacedReferenceIsADoubtWithNoJournal` is expected to fail.

Second reading: nothing was found in the change. It was not run.

Asking about every equal payment would end this. It [was built and tried](../pay-doubts.md), and lost narrowly.
