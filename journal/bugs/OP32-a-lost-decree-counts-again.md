# OP32: after a whole restore, a lost decree gave a stolen posting key back
Status: open

**How it showed.** A tester of recent fixes lost three decrees in a restore. The second had named a posting key that was later stolen. After the guide's one decree against that key,
the thief sent the second again, and stopped all posting until a further decree. 2 runs of 2. No root or money was at risk.

**Cause.** Votes sign a decree's number, which a restore brings round again. They lapse only when the restored ledger has passed their last block.

**What was done.** The guide says to enact at least as many decrees as were lost before opening the ledger. That was not run. No fix in the rules was tried.
Votes that signed a hash of the earlier decrees would not be enough, since the thief can send those again too.

**Test.** `ledger.TestADecreeFromLostBlocksCountsForNothing` is expected to fail.
