# PR7: with no journal, a rewritten row is paid again

Status: open

**How it shows.** **With no journal, `pay` pays a row again if its reference was replaced outright, or both its account and its amount were changed.**
A model found it by reading: item 22 of [the contradictions](../one-list.md#the-contradictions).

**Cause.** Only the journal knows which file a payment came from. On the chain, such a row looks like a new invoice. The test has the replaced reference; the other case is from the manual.

**Test.** `payrun.TestAReplacedReferenceIsADoubtWithNoJournal` is expected to fail. It was not staged on real processes, and no fix was tried.
