# LE2: a thin link or a large checkpoint kept a node out for good
Status: fixed

**How it showed.** Found by a developer, by reading, and shown in tests. A node cut off every download after 30 s, however well it was moving, and the reader began again from the first byte. So a checkpoint that took longer never came, nor did a block,
though the reader doubled its own patience for both. A reader also gave each chunk just 30 s, and refused any checkpoint over 1 GiB, which the ledger's accounts can outgrow.

**Cause.** Fixed limits on the whole of a transfer.

**Fix.** A node cuts off only a reader that stalls, which its client budget already did. A reader doubles a chunk's time when an answer runs out of it half way. A checkpoint may have any size that more nodes offer than may lie.

**Tests.** `validator.TestADownloadThatKeepsMovingIsNotCutOff`, `ledgerclient.TestAChunkThatTakesLongerThanATryStillComes`, `TestCheckpointsAreTriedFromTheSmallestThatMayBeTrue`. No checkpoint over 1 GiB was really sent.

**Cost.** A slow reader keeps its seat for longer, unless it has the most and gives way. A peer that drips a chunk doubles the time until those that lacked it are asked again.
One try at a checkpoint still ends after 30 minutes, which is 5 Mbit/s for each GiB and each peer that is sending.

Second reading: a real node sent a checkpoint of 1.5 MB whole to readers that took 42 and 54 s. It cut off one whose link delivered only 45 kbit/s, which is under the 64 KiB in 10 s that counts as a stall.
The chunks' longer tries were only read. With no cap on a checkpoint's size, a liar that is [listed twice](LE4-a-node-listed-twice-agreed-with-itself.md) can crash a reader.
