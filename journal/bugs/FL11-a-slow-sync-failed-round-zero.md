# FL11: a slow sync failed a test of a block's size

Status: fixed

- **How it showed:** `validator.TestABlockAtTheByteCapPassesInRoundZero` failed with "the block took until round 1" when a sync was held up for seconds. With stalls of up to 4 s about every half second, it failed most runs.
- **Found by:** a developer, by stalling the disk.
- **Cause:** in the test. A round had 2 s, and a proposer syncs within it. The node was right to go on to round 1. The test is about size, which fails a round of any length.
- **Fix:** a round has 10 s, and block 2 begins as soon as the chunks are in. The sizes and the assertions are unchanged.
- **Test:** the same, which passed 12 of 12 under those stalls. It fails if consensus leaves no room for the transactions' prefixes, or if a proposer stops one byte short of the cap.
- **Cost:** none in the product.
- **Failed attempt:** rounds of a minute. A node that starts sits out its first round, so each case took that long.
