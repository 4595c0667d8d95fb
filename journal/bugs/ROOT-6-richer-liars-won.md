# ROOT-6: richer liars made a false root final

Status: fixed

**How it showed.** On a chain with no charters, 520 liars each staked twice what a verifier had. Three verifiers stayed up. The false root was final when the window closed, and the true one was removed.

**Cause.** The ranked game heard only the largest stakes, and gave an undecided batch to the highest one left.

**Fix.** The open game: every stake is one bond, and a batch waits until duels have left one root. [Its entry](../open-game.md) has the design, and the options that lost.
A chain of an earlier release keeps the ranked game, and this fault, until its validators decree the move.

**Tests.** `gamesim.TestProductionGame` has one bond against 200 and 2,000, and `verifier.TestOneBondBeatsTwoHundredWithinTheWindow` does it with real nodes.
The row "control: 80 richer, all different" of `gamesim.TestRankedGame` shows the old game losing. `operate.TestARankedChainMovesToTheOpenGameUnderLoad` beats such liars after a move.

**Cost.** A bond is 1/20,480 of the money in use. The longest dispute goes from 562 blocks to tens of thousands.
