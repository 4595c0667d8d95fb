# H5: the explorer said "Nothing matches" of a transaction about to be posted

Status: fixed

- **How it showed.** It stayed so until a reload.
- **Cause.** The search ran once.
- **Fix.** It says "Not posted yet", and keeps looking.
- **Test.** explorer: "an id that is searched before it is posted". With the fix undone, the run never sees its text.
- **Cost.** None that was measured.
- **Other options, failed attempts and later readings:** [users-again](../users-again.md), [failed-before](../failed-before.md).
