# E3: the explorer showed losses as wins

Status: fixed

- **How it showed.** A silent liar had a duel that it won, and a failed payment had three green steps.
- **Cause.** The page did not tell those cases apart.
- **Fix.** It does.
- **Test.** explorer: "a dispute with 200 rivals", and "an id that is searched before it is posted". With the fix undone, the run fails at an earlier check, so these checks are not shown to fail.
- **Cost.** None that was measured.
- **Other options, failed attempts and later readings:** [explorer](../explorer.md), [failed-before](../failed-before.md).
