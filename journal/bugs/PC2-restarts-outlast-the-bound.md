# PC2: with no verifier that stays, each liar's bond bought a window

Status: fixed

**How it showed.** A liar backs a false root late in each window, and the one before it throws the duel. Each time the window restarted. With no honest stake in the game, 133 such liars held a batch past the stated 60,748 blocks.
There was a second way. Both sides of a dispute throw duels over the next batch, which leaves no backer, and the next backing opens a new window.

**Cause.** The fix for [ROOT-7](ROOT-7-late-root-inherited-the-window.md) put no limit on restarts. Reopening never had one.

**Fix.** Once its parent is final, a batch has 210 new windows of either kind. Each takes one more stake, so the 211 stakes of the window promise cannot use them up.
After the last, only that batch's duels run, so one backer is always left. A batch with a live root is thus decided within 211 × 30,374 = 6,408,914 blocks, whoever plays.
`decided_by_height` gives that bound, and its `reason` also the one for a verifier that stays.

**Tests.** In `game`: `TestADisputeEndsWithinTheBoundThoughNoVerifierStays`, `TestLiarsWhoLeaveABatchWithNoBackerCannotReopenItForEver` and `TestTheStakesOfOneTableCannotUseUpTheRestarts`.

**Cost.** The 211th late liar in a row gets no new window, and beats a verifier that is up only in windows. That many could already beat it by coming at once ([GM2](GM2-crowd-outlasts-the-window.md)).
No rule gives both a window to every root and a bound that ignores the number of stakes. The bound is 148 days. The open game's saved state has one more number.

**Not changed.** The ranked game's blocks must replay. There, a batch whose backers are all out still gets a new window each time, and each is decided or emptied within 562 blocks.

Second reading, of the changed test only: its limit rose from 60,748 blocks to the new bound, which is this fix's cost. It also counts the restarts.

Second reading, of the fix: run. The simulator's checker now keeps its own count of restarts, and after each block requires every restart that is owed, none past the limit, and no later duel once they are used up.
In `gamesim.TestRandomRelay` liars use them up before the verifiers start. Three weakenings of the limit are caught. No fault was found.
