# SQ941: cancels were refused while takers traded

Status: fixed

**How it shows.** When many light keys offered five times the caps, a maker's cancel was refused for up to 7 s, and a modest user's payment as long, against NODE-4's 5.

**The cause.** A cancel counted like anything else, and a maker is heavier than such keys. Among those, whoever asked just after a block won.

**Fix.** [Room for cancels, and seniority](../room-for-cancels.md). A leading cancel also no longer gets a whole request's signatures checked in a stall.

**Tests.** `sequencer.TestACancelPassesAFullBacklogThroughEveryKindOfNode`, `leader.TestAFullBacklogTakesTheCancelsOfLiveOrdersAndNothingElse`, `intake.TestAModestUserGetsItsTurnAmongLightKeys`,
`client.TestWhatAnOverloadHasRefusedMakesWayForACancel` and its twins, and the checker's `cancels`. The gate's older tests used cancels as filler. They now use payments, with the same assertions.
