# ST61: a verifier ran out of open files, and could not restart

Status: fixed

- **Showed:** two more files for each 64 MiB of history, so 65,536 after about 13 days at 40,000 a second.
- **Cause:** every segment kept its log and index open. Behind that, any error of history's files stopped the node, though no duel needs them.
- **Fix:** each read opens its own file. A store that fails goes out of service, holds nothing and so denies nothing, and opens again after 15 blocks. Checkpoints wait half a window for history, and no longer.
- **Test:** `segmentlog.TestOnlyTheSegmentBeingWrittenStaysOpen`, `history.TestAStoreWhoseFilesFailDeniesNothingAndComesBack`, and `verifier/stall_test.go`.
- **Rejected:** a cache of open files. It needs counts of references and a size. The readers' turns already bound how many are open at once.
- **Cost:** an open and a close for each segment that a lookup searches. That was not measured.

Second reading: the checker left a running verifier under 16 files. It stopped as it should, and then panicked while it said why, since the client budget came to no connections. A node now refuses so low a limit.

The chaos test then filled a verifier's disk. Its history went out of service a moment before the node stopped, and `ListBlocks` answered with an empty list, which broke READ-1. It now refuses if it lacks even the latest block.
