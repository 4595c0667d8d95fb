# LG-D: a slow peer kept a wiped validator out of a pruned ledger
Status: fixed

**How it showed.** The honest nodes had pruned, and a faulty one took 20 s over each old block. The wiped node never caught up.

**Cause.** It took a checkpoint only once every peer had failed to give the block.

**Fix.** While it fetches, a node looks for a checkpoint whenever a peer has pruned its next block and blocks come at under twice the ledger's pace. Fetching goes on until one has been checked.
The checkpoint must lead as far as more peers have pruned than may lie, so a liar cannot lead the node along by its own old ones. A try ends after a minute, and then two, so a peer that hangs no longer holds up the next for half an hour.

**Test.** `validator.TestASlowPeerCannotKeepANodeFromTheCheckpoint`.

**Cost.** A node waits three block times before it takes a checkpoint.

Second reading: read it for a peer that lies about pruning, which can cause a needless checkpoint and no loss. Its test passes under the race detector.
