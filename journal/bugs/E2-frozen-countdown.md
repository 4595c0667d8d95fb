# E2: a withdrawal's countdown froze in overtime

Status: fixed

- **How it showed.** It stood at one block, and named no dispute.
- **Cause.** The soonest time was shown as the time left.
- **Fix.** The page says why the withdrawal waits, and links to the dispute.
- **Test.** explorer: "in overtime a withdrawal says". With the fix undone, the run finds no link to the dispute.
- **Cost.** None that was measured.
- **Other options, failed attempts and later readings:** [explorer](../explorer.md), [failed-before](../failed-before.md).
