# FL11: a slow sync failed a test of a block's size

Status: fixed

- **How it showed:** `validator.TestABlockAtTheByteCapPassesInRoundZero` failed with "the block took until round 1" when a sync was held up for seconds. With stalls of up to 4 s about every half second, it failed most runs.
- **Found by:** a developer, by stalling the disk.
- **Cause:** in the test. A round had 2 s, and a proposer syncs within it. The node was right to go on to round 1. The test is about size, which fails a round of any length.
- **Fix:** no sync waits for the machine's disk. The node's files are on `disktest`, and a hook gives consensus a log that encodes its messages and keeps none.
  The round of 2 s, the sizes and the assertions are unchanged.
- **Test:** the same. It passed 13 of 13 under the detector, on crowded cores. A process that is stopped for 2 s in that round would still fail it.
- **Cost:** none in the product.
- **Failed attempts:** rounds of a minute. A node that starts sits out its first round, so each case took that long. Then rounds of 10 s: see below.
- **Second reading:** the old test was wrong about the disk, but rounds of 10 s were a looser limit. A proposer that took 3 s over a full block passed.
  The reader wrote the fix above, which that proposer fails.
- **Third reading,** by a developer who wrote neither version: as strict about size. The round is 2 s again, and each message still meets the size check of CometBFT's encoder.
  It no longer writes those messages to a real log, which FL10's test does with large blocks. It waits for events, but for the round itself. Unchanged.
