# DK1: a node waited for ever for a chunk that all its peers had pruned
Status: fixed

**How it showed.** Found by reading. A node was stopped while it waited for a decided block's chunk, and came back after its peers had pruned that block. It never started, and after a restart of all, the others waited for it.

**Cause.** Its consensus log decides the block again at each start, and catching up began only after that.

**Fix.** A node that waits for a block's chunks also looks for a checkpoint, as one that fetches blocks does.

**Test.** `validator.TestANodeThatWaitsForAChunkWhichAllHavePrunedTakesACheckpoint`.

**Cost.** None.

Second reading: read, and ran its test under the race detector. Found nothing.
