# LV102: Answers were charged only once they were encoded

Status: fixed

- **Found by** reading, in the search for others like [LV101](LV101-a-feed-of-blocks-copied-every-book.md).
- **Could show:** many deep `GetBook` calls at once hold about eight times their binary size, and encode it on every core. Each of 1,024 `WatchBook` feeds could keep 200,000 levels.
- **Cause:** the budget saw only the bytes being written, and a turn ended before the encoding began. `GetChain`, `GetDispute` and three of the ledger's reads took no turn.
- **Fix:** one interceptor, `budget.Turns.Answers`, charges each large answer as it is made, and has it encoded in a turn. Feeds charge what they keep with a `budget.Holding`. Those five reads take turns.
- **Cost:** the encoding of long lists now shares the readers' half of a verifier's cores, or quarter with a stake. It was not measured.
- **Tests:** `serve.TestLargeAnswersAreChargedWhileTheyWaitToBeEncoded`. `docs.TestEveryCallStatesItsBounds` fails for a call whose bounds are not written down; it cannot tell whether they are true.
