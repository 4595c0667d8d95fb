# GM10: blocks of safety rested on a liar's stake

Status: fixed

**How it showed.** A false root would be final in block 310, and a watcher reported safety until 459. A liar had backed the true root as well, on a chain that had parted from it earlier, so it could never meet the false one.
A liar on the true chain could do the same, and then lose its duel by a proof within a few blocks. Either way `low_safety` did not come before the false root was final.

**Cause.** Any live backer of the true root counted as its defender until its clock would run out.

**Fix.** A node counts only on its own stakes. A root with no early backer needs a new window, so it costs no safety until it has one.

**Tests.** In `disputelog`: `TestSafetyRestsOnNoStakeOfAChainThatHasParted`, `TestSafetyRestsOnlyOnTheNodesOwnStake` and `TestALateRootCostsNoSafetyUntilItsWindowRestarts`.

**Cost.** A watcher raises `low_safety` whenever an early false root is live in its window's last quarter, even if an honest stranger is duelling it. In the ranked game that goes for late roots too.

**Rejected.** Leaving out only the stakes with a known false root. It misses the liar that has backed nothing but true ones.
