# LG2: a proposer crashed honest validators, and each restart crashed again
Status: fixed

**How it showed.** It sent one validator a twin of its block: the same hash, with an unknown field or another round in the last commit. The victim panicked, and again as it replayed its log. Two faulty of seven got an invalid twin committed. Block 1 had a twin that was valid.

**Cause.** CometBFT compares and caches blocks by a hash that leaves out their encoding, and most of the last commit.

**Fix.** The gate holds back a block's last part until the whole is in its one encoding and cut, with a last commit that verifies, or none in block 1.

**Tests.** `TestTwoBlocksWithOneHashStopNoValidator`, `TestNoOrderOfPartsGetsATwinIn`, `TestAFalseBlockCostsOneRound`, `FuzzOneHashNamesOneProposal`.
`TestARestartInTheMiddleOfABlockLosesNoPart` and `TestALatePartDoesNotHoldUpItsLink` show that the gate does no harm.

**Cost.** Each proposal is decoded and encoded once more. That took 119 ms for 29 MB of whole chunks on a busy machine; a block of references is some kilobytes.
For a log that an earlier release left with a twin in it, see [LE3](LE3-a-log-of-an-earlier-release-held-a-false-block.md).

**A wrong turn.** Asking consensus for its state on a peer's goroutine would have stopped that peer's reports while a block's chunks were fetched. The gate gives up once the height is decided.

Second reading: read against CometBFT's source, for a part that the gate counts and consensus refuses, and for a race between two proposals. Nothing found.
