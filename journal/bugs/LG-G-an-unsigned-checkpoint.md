# LG-G: an unsigned checkpoint took 23 times its size in memory
Status: partly fixed

**How it showed.** Refusing 64 MiB of empty inbox items took 1,481 MiB, and a peer could send 1 GiB.

**Cause.** Validators sign the state's hash, so a checkpoint can be checked only once it has been decoded. Nothing bounded it but the largest legal state.

**Fix.** The decoder takes only as many inbox items as real ones would fit. And a reader first asks every node for its checkpoint's size. It takes at most twice the size that more nodes offer than may lie, and 16 MiB.

**Tests.** `ledgerclient.TestACheckpointFarLargerThanItsPeersIsNotDownloaded` and `TestACheckpointOfEmptyInboxItemsCostsLittle`.

**Cost.** One more request to each node, and up to 5 s if one hangs.

If fewer than three nodes of 4 or 5, or five of 7, are ahead of the reader, the largest offer may be the only disk. It is then tried only once the smaller ones have failed, or have had 1 s for each MB. The second fix removed that.

**What remained.** If no honest node gave a checkpoint of use, a liar could still send 1 GiB. The signed hash did not cover the state's size, and checking the hash at the file's head did not help, since a liar can copy a true one.

**Second fix.** From edition 2 the hash covers a bound on the state's length, and the state's first 165 bytes prove it. A reader checks those against a signed header before it takes over 16 MiB.
The bound is worked out from counts, since the game's exact length would cost a whole encoding in every block. The ledger's harness holds it within three times the true length.
It starts one block after the upgrade, because the release before runs that block and saves its state. `TestALiarsLargeCheckpointIsNotDownloadedWhenNoOtherIsOfUse` now passes, for zeros, a true head and another chain's head.

**Not built.** Fetching accounts in proved ranges: a liar can now waste only about what an honest checkpoint costs. The vote on sizes stays for states from before edition 2, without its tier for a lone offer.
So such a state of over 16 MiB, which is 340,000 balances, cannot be fetched while no more nodes have it than may lie. A backup still brings it.

Second reading: no real inbox item is shorter than the new bound, so old checkpoints open. The test failed under the race detector, where `slices.Grow` allocates twice. The decoder now allocates once, and the test is unchanged.

Second reading of the order of tries: one node of five stated a checkpoint of 2^60 bytes, and `quayside decree caps` worked in all 12 runs. Too few offers to outvote a liar were tried only in the tests.

**What is left.** The state from before edition 2 is an open bug: `ledgerclient.TestTheOnlyDisksLargeStateOfEdition1IsFetched` is expected to fail. Its hash is frozen, so hearing the only disk out would bring the first fault back.
