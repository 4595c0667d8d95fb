# Who is paid from a forfeit

## The problem

Half of a forfeited stake went to the key that beat it. A lie that comes late in the trace beats every lie that comes earlier, so a liar could collect from other liars and only then lose.
In the ledger's test one such stake beats six, loses to the true root, and ends two bonds ahead. "Bonds make lying costly" was false.

## The options

Gains are in bonds: for that test's liar, for its honest challenger, and for a liar that throws its one duel to an ally on the true root. The first two columns were run, but for the third row.

| who gets half | that liar | the challenger | liar and ally together | new state |
| --- | --- | --- | --- | --- |
| the key that beat it, as before | +2 | +½ | −½ | none |
| nobody | −1 | 0 | −1 | none |
| that key, once its own root is final; else nobody | −1 | +½ | −½ | each reward is held until a decision |
| **that stake, once its own roots are final; else the final root's oldest** | −1 | +3½ | −½ | the same |

## The first choice, and why it was undone

Burning it all was built first. It removes a transfer and adds no state, and no rule can sort winners into allies and strangers, so any reward is a rebate for a liar with one more bond.
But it left a challenger nothing to gain for a bond, a machine and the risk of a fine, and the chain is safe only while somebody runs one. A rebate of half still makes each false stake a loss.

## The choice

From edition 2 the debt and half of the rest are burned at once, and the other half is held. Its claim belongs to a stake, not to a key, or a liar's winning stake could be paid through a true one beside it.
It is paid when every batch that the claimant had backed is final. Waiting only for the duel's batch would pay a stake that is right there and has already lied about the next. Waiting for batches that it backs later would never pay a verifier, which always has one undecided.
If the claimant is forfeited first, the claim passes to the final root's oldest live stake. A restore voids the backings that would decide it, and so burns it.

## What it does not do

A liar who also holds a true stake can collect what any true stake could, from its own lies too. So each of its false stakes costs it at least half a bond, and not always a whole one.
An honest challenger cannot count on the reward, since an ally of the liar may win the duel first.
Money still queues at most twice, so [the bounds](../docs/watchers/protocol.md#bounds) are as they were.
