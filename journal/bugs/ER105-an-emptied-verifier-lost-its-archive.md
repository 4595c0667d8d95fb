# ER105: An emptied verifier forgot or disowned its whole archive

Status: fixed

**How it showed.** A model tester, on 80eb7e1. One that started 2 s before its archive was mounted never served its old history again. One with a lender took the lender's catalog in place of its own, and lost the history when the lender went.

**Cause.** It asked the archive once, and took a missing file for a block that a restore had lost. Borrowing raced recalling, and whichever came first won.

**Fix.** It asks again every 15 blocks, and before each new head. Only an act drops a ref whose file is missing. Its own refs replace a lender's that are not copied yet.

**Cost.** A few listings and one small read every 30 s.

**Tests.** `history.TestAnEmptiedNodeRecallsAnArchiveThatComesLate`, `TestAnEmptiedNodePrefersItsOwnArchiveToALenders`.
