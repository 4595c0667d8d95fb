# VE37: the disk for a dispute ignored the width

Status: fixed

- **Showed:** by reading. At the caps `1m`, a challenger would have asked for 64 GB, where a window takes about twice that.
- **Cause:** `block_work` caps only the span of turns, and journals follow all the work.
- **Fix:** the estimate counts the width.
- **Test:** `verifier.TestTheDiskForADisputeCountsAllTheWorkOfTurns`.
