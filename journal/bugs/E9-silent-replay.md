# E9: a validator replayed for minutes in silence

Status: fixed

- **How it showed.** Its port was closed, and its log empty.
- **Cause.** Nothing was logged before the port opened.
- **Fix.** It says that it is replaying.
- **Test.** `validator.TestANodeSaysThatItIsReplaying`. With the fix undone, the run finds none.
- **Cost.** None that was measured.
- **Other options, failed attempts and later readings:** [failed-before](../failed-before.md).
