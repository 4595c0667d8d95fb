# H1: a short history passed for a whole one

Status: fixed

- **How it showed.** After one verifier was emptied, about half of the statements omitted a final payment and added up.
- **Cause.** A verifier answered from whatever history it had.
- **Fix.** It answers `out_of_range` unless a partial answer is asked for, and clients ask another.
- **Test.** `verifier.TestShortHistoryNeverPassesForNothing`. With the fix undone, the run gives answers that lack payments.
- **Cost.** Such a node cannot say `not_found` of an id without `after_height`.
- **Other options, failed attempts and later readings:** [whole-history](../whole-history.md), [failed-before](../failed-before.md).
