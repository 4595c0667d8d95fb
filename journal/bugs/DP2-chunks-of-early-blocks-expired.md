# DP2: a validator deleted the chunks of blocks on its own disk
Status: fixed

**How it showed.** Found by reading. A move to a peer's checkpoint that is cut short leaves later blocks and their chunks on the disk; the test copies them there.
The node then caught up block by block, and was stopped just short of them. It would not start again: "file is damaged: it is missing".

**Cause.** A start takes every later chunk for one that waits, and deletes it 30 blocks on. A start also replays every block that follows on, and so came to one without its chunk.

**Fix.** A chunk that a later block on the disk names is kept, and takes no room. That holds at a start and during the move.

**Test.** `validator.TestChunksOfBlocksThatCameEarlyAreKeptUntilTheNodeReachesThem`.

**Cost.** A start lists one folder of blocks, and reads any that came early.

**Not taken.** Deleting such blocks at a start. Behind one lost file, they may be the only copies.

Second reading: the first fix kept only chunks that already waited. One that was uploaded after its block came still ran out 30 blocks on.
Now every chunk that such a block names past the cursor is marked, at the cost of a small entry in memory. `data.TestARetainedChunkOutlastsTheReceiptOfALateUpload` shows it.
