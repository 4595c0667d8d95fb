# E1: the explorer hid a false final root

Status: fixed

- **How it showed.** The overview did not load, and the alarm was an amber "stale".
- **Cause.** The page had no state for it.
- **Fix.** It raises an alarm.
- **Test.** explorer: "a false root that becomes final". With the fix undone, the run never sees the alarm.
- **Cost.** None that was measured.
- **Other options, failed attempts and later readings:** [explorer](../explorer.md), [failed-before](../failed-before.md).
