# CM4: a disk could run out of inodes with no alert

Status: fixed

- **Showed:** by reading: a ledger node makes a file for each block, even when idle.
- **Cause:** `DiskFilling` watched only bytes.
- **Fix:** every node reports `quayside_disk_free_inodes`, and the alert watches both.
- **Test:** `e2e/operate/testdata/slow-troubles.yml`, on made-up series.
