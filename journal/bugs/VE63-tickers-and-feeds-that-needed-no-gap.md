# VE63: a gap in history stopped tickers and feeds that needed nothing from it

Status: fixed

**How it showed.** By reading what [VE61](VE61-kept-history-was-not-served.md) had left. No answer was wrong.

| what was refused | cause | now |
| --- | --- | --- |
| a feed of orders from before a gap | it read only the newest run, and holds events until it reaches a head | it reads the older run, and sends those events at once |
| tickers, and feeds of books and orders, across a gap with no transactions, as on an idle chain with a full disk | the same, and tickers took their time from history | they pass over it, and the head gives the time |
| one market's ticker, for up to 31 days after a gap | any other market with no trade since made all tickers partial | only the markets asked for count |
| a feed of blocks from the first block between two gaps | it looked up the block before | it starts from the run's own start |

What needs a transaction in the gap is still refused.

| option | why not |
| --- | --- |
| a node that records no more gives partial tickers, with only the best prices | the clients always allow `partial`, so they would take that and not ask a verifier that has everything |
| a feed of a book resets across a gap | a node that records no more would send each reader the whole book at every block |

**Tests.** `verifier.TestTickersAndFeedsAreRefusedOnlyWhereTheyNeedTheGap` compares a node on a full disk with a whole one. `reads.TestSumsAreWholeUnlessAGapHasTransactions` does so at each of 200 blocks, with gaps at random.
`reads.TestAQuietMarketsLostPriceLeavesOtherTickersWhole` has the third row's rule, which no cluster runs long enough to reach. `verifier.TestAFeedOfBlocksStartsBetweenTwoGaps` has the last.

**Cost.** A feed of a book from before a gap reads up to the gap before it is refused.
