# LG-G: an unsigned checkpoint took 23 times its size in memory
Status: fixed

**How it showed.** Refusing 64 MiB of empty inbox items took 1,481 MiB, and a peer could send 1 GiB.

**Cause.** Validators sign the state's hash, so a checkpoint can be checked only once it has been decoded. Nothing bounded it but the largest legal state.

**Fix.** The decoder takes only as many inbox items as real ones would fit. And a reader first asks every node for its checkpoint's size. It takes at most twice the size that more nodes offer than may lie, and 16 MiB.

**Tests.** `ledgerclient.TestACheckpointFarLargerThanItsPeersIsNotDownloaded` and `TestACheckpointOfEmptyInboxItemsCostsLittle`.

**Cost.** One more request to each node, and up to 5 s if one hangs.

**What remains.** If fewer than three nodes of 4 or 5, or five of 7, are ahead of the reader, the largest offer counts, since it may be the only disk. A liar can then still send 1 GiB, which takes several times that to refuse.

Second reading: no real inbox item is shorter than the new bound, so old checkpoints open. The test failed under the race detector, where `slices.Grow` allocates twice. The decoder now allocates once, and the test is unchanged.
