# LG-C: early votes for no block took honest proposers' turns
Status: fixed

**How it showed.** One honest validator needed 0.5 s for a block. A faulty one voted nil early in every round but its own, and proposed 9 of 25 blocks.

**Cause.** Its vote made a quorum of votes of any kind, which starts a wait of 200 ms for the rest. The slow validator's vote came after that.

**Fix.** In round 0 the wait goes on while any validator that is not away has yet to prevote, up to [the limit for stragglers](D17-late-validators-lost-turns.md).
Later rounds keep the short wait: a height whose first proposer failed is not counted on as sound.

**Test.** `TestEarlyVotesForNoBlockTakeNoTurn`.

**Cost.** A faulty proposer can split the vote on its own turn, and so stretch it. An honest cluster waits only for votes that are really coming.

**Not taken.** A flat wait of one block time. It slows every split round, and a validator that is fetching chunks can be later than that.

Second reading: read against CometBFT's steps. Early precommits can still end round 0, but only once enough honest validators are locked on the block that no other can win. Nothing found.
