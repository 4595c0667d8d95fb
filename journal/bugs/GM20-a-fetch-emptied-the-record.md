# GM20: fetching from a pruned ledger destroyed a record's blocks

Status: fixed

Found by a developer, by reading.

**How it showed.** `audit --fetch` on a whole record failed because the ledger had pruned its first blocks. The record could then never be judged again.

**Cause.** The fetch emptied the file of blocks before it had the new ones.

**Fix.** It writes a new file, and renames that once it is whole.

**Test.** `audit.TestFetchingFromAPrunedLedgerKeepsTheRecordsBlocks`.

**Cost.** Room for both files while it runs.

Second reading: `audit --fetch` took a devnet's blocks, and was run again once every ledger node had pruned them. It failed with that cause, left the file of blocks the same byte for byte, and left no other file.
The fix was not undone.
