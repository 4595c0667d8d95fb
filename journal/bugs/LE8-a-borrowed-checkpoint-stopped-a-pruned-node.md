# LE8: a pruned node that was given an unpruned node's checkpoint stopped at any read of an old block
Status: fixed

**How it showed.** A tester of the core suspected it by reading, and a tester of recent fixes showed it. The manual allows a damaged file to be put back from another node.
The node then offered block 1, and exited with "block 5 is missing" when asked for it. 4 restarts of 4.

**Cause.** A checkpoint's file says from which block its writer has them all, and the node believed that of itself.

**Fix.** A node that prunes, and lacks that block at its start, counts from the first that it has. It never passes over one that an undecided batch needs.

**Test.** `validator.TestAPrunedNodeThatIsGivenAnUnprunedCheckpointKnowsWhatItHasPruned`.

**Cost.** None.

Second reading: a pruned node stayed up and answered 410 with a pruned peer's checkpoint, an unpruned peer's, or an old backup's.
