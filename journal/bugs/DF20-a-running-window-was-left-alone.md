# DF20: in ranked duels, a false root won a watched window that opened as a missed one closed
Status: fixed

**How it showed.** A tester of recent fixes funded a challenger in the last block of batch 2's window, and opened batch 3's with a false root in the same block.
The liar later gave up batch 2, which the challenger won. It never backed batch 3, whose false root became final.

**Cause.** To spare its stake, a fix for [DF10](DF10-window-behind-a-lost-parent.md) left alone any window that opened before the missed one closed, as never watched whole. But a backing takes time to land.

**Fix.** That rule is gone. The player defends every running window, unless it can wait for the missed batch's decision.

**Test.** `game.TestARankedWindowThatIsWatchedIsWonWhateverCameBefore`. The brawls had played only the open game, and asked nothing of a verifier in its first blocks.

**Cost.** Liars whose false root is about to be final can make a late challenger forfeit its ranked stake without holding an earlier batch. That is part of DF10.

**Not taken.** Slack in the comparison. The state does not show since when the player could act, and how late it lands depends on its replay and on the proposers.

Second reading: on real nodes, the case that showed it ended in the true root, as did the same one block later. An earlier build lost it. The new test fails without the fix, and passes 40,000 seeds with it.
The split of `TestAnOldStakeIsNotRiskedOnALostParentThatIsDecidedNext` is less strict than it was. Of its 38 cases, 11 are checked as before. The other 27 now lose the whole stake, and the test that expects this stops at the first.
