# DF10: a false root won a window that ran behind a lost parent

Status: partly fixed

**How it showed.** A verifier came too late for batch 1, which two liars held undecided. A third linked through the true root of batch 1, and backed a false root of batch 2, whose window then ran out.
The first two gave up, so batch 1's window restarted, and the verifier won it. The false root of batch 2 became final, though the verifier had been up for the whole of both windows.

**Cause.** [V3's fix](V3-stake-on-a-lost-parent.md) staked nothing past a closed window, which it took to be lost for good.

**Fix.** Past such a window the player backs as far as the last window that is running on its chain. Where nobody has opened one it still stakes nothing.

**Tests.** `game.TestAPlayerDefendsAWindowThatRunsBehindALostParent` and `game.TestAPlayerStakesOnALostParentOnlyAsFarAsWindowsRun`.

**Cost.** A liar whose false root is about to be final can spend a stake to make a late challenger forfeit its own.

Second reading: in ranked duels that stake was the whole balance. A closed window there opens again if all its backers go out, so staking nothing would bring this bug back.
A new stake is now one bond, and is not raised while the doubt lasts (`game.TestANewStakeOnALostParentIsOneBond`). If it survives, it stays one bond unless `stake` is set, and so ranks low.

**Still open.** A ranked stake that is already locked is risked whole (`game.TestAnOldStakeRisksOneBondOnALostParent`, expected to fail). No fix was tried.
