# LG-A: one validator halted the ledger, and restarts did not help
Status: fixed

**How it showed.** It kept its block from one validator, precommitted the block to that one and nil to the rest, and left.

**Cause.** One node had the commit without the block, and voted no more. Three had the block, and waited for its vote in the next round. Gossip carries neither across.

**Fix.** A node that has a commit and lacks its block puts the commit in its reports. Each node gives a reported commit to its consensus.

**Test.** `TestAValidatorThatPrecommitsTwiceHaltsNothing`.

**Cost.** Reports have one more field, which earlier releases ignore.

Second reading: read against CometBFT's source. A reported commit with a changed address is refused, so none can take the place of one that counts. Nothing found.
