# DF10: a false root won a window that ran behind a lost parent

Status: fixed

**How it showed.** A verifier came too late for batch 1, which two liars held undecided. A third linked through the true root of batch 1, and backed a false root of batch 2, whose window then ran out.
The first two gave up, so batch 1's window restarted, and the verifier won it. The false root of batch 2 became final, though the verifier had been up for the whole of both windows.

**Cause.** [V3's fix](V3-stake-on-a-lost-parent.md) staked nothing past a closed window, which it took to be lost for good.

**Fix.** Past such a window the player backs as far as the last window that is running on its chain. Where nobody has opened one it still stakes nothing.

**Tests.** `game.TestAPlayerDefendsAWindowThatRunsBehindALostParent` and `game.TestAPlayerStakesOnALostParentOnlyAsFarAsWindowsRun`.

**Cost.** A liar whose false root is about to be final can spend a stake to make a late challenger forfeit its own.

Second reading: run, in the open game, with liars who back any chain at any time against a verifier that comes and goes (`game.TestAWindowThatIsWatchedIsWonWhateverCameBefore`). No watched window was lost.

**In ranked duels** that stake is the whole balance. A closed window there opens again if all its backers go out, so staking nothing would bring this bug back.
The player now waits if a window will outlast the lost batch's decision. Tests: `game.TestAnOldStakeIsNotRiskedOnAWindowThatOutlastsALostParent` and `game.TestAPlayerThatWaitedForALostParentDefendsWithItsRankIfItReopens`.
On a chain whose window is not a tenth longer than its grace, it cannot always wait.

**Undone.** A new stake there was one bond. That let a false root win a watched window by rank, against liars of two bonds each, and the stake stayed that small for good.
Leaving alone a window that was already running when the player missed the batch did the same ([DF20](DF20-a-running-window-was-left-alone.md)).
So such a window can cost it its stake (`game.TestAnOldStakeIsNotRiskedOnAWindowThatClosesSooner`, expected to fail).

**No player could mend the rest.** Liars can keep an earlier batch undecided until the bait's window has closed, and only then keep the lost batch or give it up. The two games are the same until then.
If they give up, only the whole stake wins (`game.TestOnlyAWholeStakeDefendsAWindowThatClosesBeforeALostParentIsDecided`). If they keep it, that stake is forfeited whole, by rules that old blocks must replay under
(`game.TestAStakeRisksOneBondOnALostParent`, expected to fail). The player defends, since the promise comes before its own money. A false root is final in every game in which it loses that stake.

Second reading of the ranked rule, on a real chain: a challenger that was funded in the last block of the missed window never defended a window that opened in that block, and a false root became final, in three runs of three.
One block later it won, and so did the build before this rule. The rule leaves no time for a backing to land. The ranked half of `TestAPlayerStakesOnALostParentOnlyAsFarAsWindowsRun` was changed to fit it.

**The end of it.** [No chain plays ranked duels any more](../old-chains.md), so a stake is never more than one bond. The ranked player went, with its tests above.
`challenger.TestAChallengerSignsNothingInTheRankedGameAndSaysSo` shows that none is staked there.
