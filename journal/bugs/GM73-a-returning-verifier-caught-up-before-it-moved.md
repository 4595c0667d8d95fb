# GM73: a returning verifier caught up before it moved
Status: fixed

**How it showed.** `go test ./e2e/operate -run Outage -week` freezes the only verifier for its whole allowance, against 201 liars. Its stake lost on the clock in 3 runs of 3, and in one a false root became final.

**Cause.** It applied every missed block before it moved, and that time came out of its allowance. Liars choose what those blocks cost. With 20,301 duels it gained nothing on the ledger, at 25 blocks a second.
Of its processor time, 11% went on encoding the duels at each seal, 9% on saving them, 10% on the liars' signatures and 16% on garbage. On that busy machine its threads had run for 26 s, and waited 67 s for a core.
The scout did not help. It too read every block, and went out only when replay's queue was full.

**Fix.** A duel needs only the ledger's present state, and periods that were replayed before the outage. So a challenger that is 210 blocks behind takes a validator's checkpoint, checks it against the next signed header, and plays from there.
It takes only one that is at least halfway to the tip, so a faulty validator cannot make it crawl. It takes none after a restore that it has yet to replay, since its own roots could be false there.

**Test.** The unchanged test passed at once and in slices, in one run each. After 6,436 missed blocks the verifier had the tip's state in 44 ms.
`verifier.TestMovesDoNotWaitForTheBlocksOfAnOutage` wins a duel while the missed blocks are withheld.

**Wrong guess.** The fetch, 8 blocks at a time, was blamed. No faster fetch would have done: 3 days at 40,000 a second are 470 GB.

**Cost.** A second copy of the ledger's state, until replay has caught up.
