# LE262: a verifier's false height holds a restarted ledger without limit

Status: open

**How it showed.** In a second reading of [OP24](OP24-a-whole-restore-left-roots-undefended.md). Five real nodes were killed and started at once, and their only verifier was a mock that named block 1,000,000. They still stood after 46 s, once. Nodes of 80eb7e1 went on after 4 s.

**Cause.** Each answer from two or more blocks ahead renews the hold, with no proof. The hold followed only a stop of 10 minutes, and now follows any.

**Untried.** Count only a signed header as being ahead. A verifier of an earlier release may show none.

**Test.** `validator.TestAVerifierThatNamesAFalseHeightDoesNotHaltARestartedLedgerForGood` is expected to fail.
