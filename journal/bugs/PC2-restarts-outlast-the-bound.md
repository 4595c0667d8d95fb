# PC2: with no verifier that stays, each liar's bond buys a window

Status: open

**How it shows.** A liar backs a false root late in each window, and the one before it throws the duel. Each time the window restarts. With no honest stake in the game, 133 such liars hold a batch past the bound of 60,748 blocks.
Only the supply limits it. One verifier that backs and stays ends it, after one restart at most.

**Cause.** The fix for [ROOT-7](ROOT-7-late-root-inherited-the-window.md).

**Why it stays.** No rule gives both a window to every root and a bound that ignores the number of stakes. Each newcomer may be honest, so it must win, and may be lying, so it must get a window.
With a cap of k restarts, liar k + 1 makes a false root final against a verifier that was up in every window. The old fault was worse: with no honest stake the batch did end sooner, but with a false root.

**Test.** `game.TestADisputeEndsWithinTheBoundThoughNoVerifierStays`, which is expected to fail.
