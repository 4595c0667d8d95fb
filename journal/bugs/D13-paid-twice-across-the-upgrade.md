# D13: `pay` could pay a row twice across the upgrade to references

Status: fixed

- **Showed:** a transfer with no reference that landed over 100 blocks after the upgrade was paid again under its reference. So was one that landed between a run's checks and its first transaction.
- **Cause:** the statement was read only up to 100 blocks after the upgrade, and only once. But a transfer never expires, and an earlier release never sends a reference.
- **Fix:** for 90 days after the upgrade `pay` keeps all of edition 0's rules: the whole statement, one transaction at a time, a new check when its number is taken, and only the oldest key.
- **Test:** `released.TestRowsPaidAcrossTheUpgradeAreNotPaidAgain`.
- **Cost:** in those 90 days a run waits for each transaction's acceptance before the next. Another key, or a row that equals a plain transfer, needs `--since`.
- **Second reading:** read the checks before and between rounds; no fault found.
