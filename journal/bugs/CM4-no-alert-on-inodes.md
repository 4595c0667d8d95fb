# CM4: a disk could run out of inodes with no alert

Status: fixed

- **Showed:** by reading: a ledger node makes a file for each block, even when idle.
- **Cause:** `DiskFilling` watched only bytes.
- **Fix:** every node reports `quayside_disk_free_inodes`, and the alert watches both.
- **Test:** `e2e/operate/testdata/slow-troubles.yml`, on made-up series.

Second reading: a devnet's ledger node, sequencer and verifier each reported the inodes that `df -i` showed. The rule, and the NaN for a disk with no limit, were only read.
