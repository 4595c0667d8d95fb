# DP1: sequencers that had restarted never sent the chunk that the ledger waited for
Status: fixed

**How it showed.** Four validators had signed a block and lost its chunk. Then every node was restarted. All three sequencers held the chunk, and 90 s later the ledger had made no block.

**Cause.** A validator that waits for a chunk at its start does not vote yet. A sequencer counts as synced only once a voting validator has answered, and posted nothing before that. Each waited for the other.

**Fix.** Where blocks name chunks, a sequencer also offers them when it lacks at most the last block that any validator has shown. It still takes no transaction until it is synced.

**Test.** `sequencer.TestALedgerThatLostEveryCopyOfAChunkGetsItFromSequencersThatHaveJustStarted`.

**Cost.** A sequencer that reaches only validators with old disks may offer chunks that are refused.

Second reading: the first fix asked for every block shown. If a validator had shown the waiting block's commit, the tip stayed one above any view, and the halt returned.
That was found by reading. `poster.TestAViewThatLacksOnlyTheLastBlockShownOffersItsChunks` checks the condition; no test with a cluster shows that case.
