# LG3: one valid block poisoned the chain for good
Status: fixed

**How it showed.** A proposer added an empty last part to its block, and all committed it. No empty disk got past it, and a cluster that restarted on it halted.

**Cause.** A record keeps a block's bytes and not its cuts, and the votes cover the cuts.

**Fix.** The gate refuses such a block. For a chain that has one already, a record is cut into as many parts as its commit says.

**Tests.** `TestAFalseBlockCostsOneRound`, `TestASignedBlockWithAnEmptyLastPartIsReadBackAsItWasSigned`.

**Cost.** None.

**An earlier attempt** only refused the block when voting. Readers then refused it too, so a chain that held one could no longer be replayed.

Second reading: read, with the changed test, which has the same cases. Nothing found.
