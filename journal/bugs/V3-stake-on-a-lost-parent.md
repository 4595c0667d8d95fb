# V3: a challenger staked on a parent that had already lost

Status: partly fixed

**How it showed.** Two false roots held batch 1 undecided after its window. A challenger that started then backed batch 2, and forfeited its stake when batch 1 was decided. Both games had it.

**Cause.** The player passed over a closed batch, or linked through it, whether or not anybody backed its true root.

**Fix.** The player stops at the first batch whose window has closed with no live backer of the true root. One that is behind the ledger, and cannot tell, offers that root without its children.
The game follows the player's own chain to answer this, since a chain that has parted can have an older fork on the same parent.

**Tests.** `game.TestAPlayerStakesNothingOnALostParent` and `game.TestALiarsForkDoesNotMakeAPlayerGiveUp`.

**Cost.** A backing that is signed in time and lands late is still forfeited: holding its children back would let a faulty proposer send it to the back of a crowd.

Second reading: against window restarts, the fix let a false root win a later batch, which is [DF10](DF10-window-behind-a-lost-parent.md). A tip is a signed block's, so no validator can make a player unsure.

**Left.** That cost, and DF10's, are an open bug with one cause: the ledger cannot tell a true chain behind a false final root from a liar's. `game.TestATrueBackingThatLandsLateKeepsItsBond` is expected to fail.
