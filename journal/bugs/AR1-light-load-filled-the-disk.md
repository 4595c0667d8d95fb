# AR1: light load took 8.6 times the stated disk

Status: fixed

**How it showed.** A minute at 40 transactions a second took 2,044 KiB of a ledger node's disk, where the manual's figures gave 237. That is 1 TB and 230 million files a year.

**Cause.** A block has about 13 chunks at any rate, and each was a file of 4 KiB or more for ever. The manual also left out each chunk's reference.

**Fix.** Old blocks [move to volumes](../ledger-archive.md), which hold only their bytes: 220 GB a year. Recent blocks still take whole pages, and the manual counts those as a flat cost.

**Test.** `validator.TestOldBlocksMoveToTheArchiveAndAreStillServed`.
