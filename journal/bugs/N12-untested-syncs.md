# N12: no test noticed a missing fsync

Status: fixed

- **How it showed.** Every test passed with all of them removed.
- **Cause.** Tests ran on a disk that never forgets.
- **Fix.** All storage goes through `sys/disk`, and `disktest` forgets what was not synced.
- **Test.** [`syncs.py`](../failed-before/syncs.py). Removing any of the calls fails a test.
- **Cost.** None that was measured.
- **Other options, failed attempts and later readings:** [failed-before](../failed-before.md).
