# READ-4: a verifier that was 15 short blocks behind called its answers fresh

Status: open

- **How it showed.** In [a check of the promises](../promise-checks/README.md), a rebuilt verifier answered from block 416 as fresh, over 6 s after the ledger had passed it.
- **Cause.** By reading: a node allows itself three blocks or 2 s, whichever is more, and turns its lag into time by the nominal block time. That ledger ran far slower than its genesis says. With blocks of 667 ms or more the limit is three blocks, and this cannot happen.
- **Fix.** None has been tried. The lag's age should come from when the node first heard of the next block.
- **Test.** `TestAnAnswerFromFifteenShortBlocksAgoIsStaleOnceTheyAreOld`, which is expected to fail.
- **Cost.** None yet.
