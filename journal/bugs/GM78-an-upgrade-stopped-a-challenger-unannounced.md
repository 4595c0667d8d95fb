# GM78: an upgrade stopped a challenger with no alert before it
Status: fixed, within a stated limit

**How it showed.** In [a second reading](../second-reading-game.md). A build that lacks the new image used to stop once every batch was final. With a hold it stops a window earlier, with its stake in play, and no alert had told of that.

**Fix.** It raises `unstaked` from the decree on, which is at least two windows ahead.

**Test.** `challenger.TestAnUpgradeThatWillStopTheNodeIsATroubleFromItsDecreeOn`.

**The limit,** until [GM79](GM79-an-old-build-left-a-window-undefended.md). It still stops. To defend the old periods it would have to apply the blocks after the switch, and only the new release knows what the switch queues and how those blocks hash.
Even where that worked, it could not defend the next period, so a thief would wait only one window more.
