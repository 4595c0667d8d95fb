# LG-G: an unsigned checkpoint took 23 times its size in memory
Status: partly fixed

**How it showed.** Refusing 64 MiB of empty inbox items took 1,481 MiB, and a peer could send 1 GiB.

**Cause.** Validators sign the state's hash, so a checkpoint can be checked only once it has been decoded. Nothing bounded it but the largest legal state.

**Fix.** The decoder takes only as many inbox items as real ones would fit. And a reader first asks every node for its checkpoint's size. It takes at most twice the size that more nodes offer than may lie, and 16 MiB.

**Tests.** `ledgerclient.TestACheckpointFarLargerThanItsPeersIsNotDownloaded` and `TestACheckpointOfEmptyInboxItemsCostsLittle`.

**Cost.** One more request to each node, and up to 5 s if one hangs.

If fewer than three nodes of 4 or 5, or five of 7, are ahead of the reader, the largest offer may be the only disk. It is then tried only once the smaller ones have failed, or have had 1 s for each MB:
`TestTheOnlyTrueCheckpointIsTriedBeforeALiarsLargerOne`.

**What remains.** If no honest node gives a checkpoint of use then, a liar can still send 1 GiB, which takes several times that to refuse. `TestALiarsLargeCheckpointIsNotDownloadedWhenNoOtherIsOfUse` is expected to fail.
The signed hash does not cover the state's size, so nothing bounds it beforehand. Checking the hash at the file's head first does not help, since a liar can copy a true one. A bound from the height is over 1 GiB on any but a new chain.
A proof of each part's size would close it, and needs a new request, which nodes of earlier releases do not answer. That was not built.

Second reading: no real inbox item is shorter than the new bound, so old checkpoints open. The test failed under the race detector, where `slices.Grow` allocates twice. The decoder now allocates once, and the test is unchanged.

Second reading of the order of tries: one node of five stated a checkpoint of 2^60 bytes, and `quayside decree caps` worked in all 12 runs. Too few offers to outvote a liar were tried only in the tests.
