# E5: `bench` and `liar` gave wrong counts

Status: fixed

- **How it showed.** "0 final" was said when a false root had won, and earlier stakes counted as lost.
- **Cause.** Neither counted from the run's own events.
- **Fix.** Both do.
- **Test.** `bench.TestTheRefereeSaysSoWhenAFalseRootWins`; `liar.TestAReportCountsOnlyThisRunsRealLosses`. With the fix undone, the run gets wrong counts.
- **Cost.** None that was measured.
- **Other options, failed attempts and later readings:** [open-game-liars](../open-game-liars.md), [failed-before](../failed-before.md).
