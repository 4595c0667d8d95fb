# GM901: a width kept challengers out
Status: fixed, before any release

**How it showed.** In [a second reading](../second-reading-one-thread.md). With the executor for turns deleted, a challenger stopped at its
first block at the tip if the safe limit times the width passed 3,800,000 gas. The aim was that whoever upgraded it would go back a release.

**Why that was worse than being slow.** The check went by the terms, and not by any traffic, and it took no notice of a stake or a duel.

- A crash or an upgrade in mid-dispute was the end of that challenger's play, and a new one could not join.
- A liar needed no turn, and so no operator: only a chain on which every challenger had restarted.
- Only the command refuses to raise a width. Validators could decree a width of 2 at the default caps, and wait for restarts.
- The remedy was up to three decrees, which an outside challenger cannot make, or a release that [loses to another attack](GM800-a-witness-held-the-prefetchers-guesses.md).

**Fix.** The refusal is deleted. `too_slow` already counted the width and named the decree, as it does for any other caps above the drill's.

| option | why not |
| --- | --- |
| Refuse only while no false root stands | The liar would wait until the challenger had stopped. |
| Refuse only with no stake | That keeps out the newcomer whom a dispute needs. |

**Tests.** `verifier.TestAChallengerOfAWideChainStakesBeforeAndAfterARestart` and `TestAWideChainsAlertEndsOnceItsGasIsLoweredByDecree`.
They play no duel: the refusal spared devnets, and the liar runs on nothing else.

**The cost.** An operator who ignores the upgrade's steps has an alert where it had a stopped node. A hostile one can still outrun one thread on such a chain.
