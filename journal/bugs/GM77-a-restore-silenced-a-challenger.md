# GM77: a restore silenced a challenger that had leapt ahead
Status: fixed

**How it showed.** In [a second reading](../second-reading-game.md), and then with a real validator. A challenger that had no blocks leapt to the checkpoint of block 500, and could fetch no later block.
The ledger was then restored to block 2. The challenger followed it, but backed nothing until block 502. After a loss of days, a false root would have had no rival.

**Cause.** It played only blocks above the last that it had played. The scout was to undo that on hearing of the rollback, but a stream reports one only for a block that it has delivered.
The node's own data was from before the cut, so it was not rebuilt either.

**Fix.** Played blocks are ordered by their signing id first, and then by height.

**Test.** `defender.TestPlayGoesOnAfterARestoreHasLostTheScoutsBlock` has that order. The run with a validator passed too, but takes 33 s, and was not kept.
