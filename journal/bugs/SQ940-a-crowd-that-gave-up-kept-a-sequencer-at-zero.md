# SQ940: a crowd that gave up kept a sequencer at zero

Status: fixed

**How it shows.** After a stall of the ledger, or a pause of its own, a sequencer with 5,000 clients that wait 1 s served nobody until they left.

**The cause.** A stall's refusals were held for 1.5 s, so each client gave up and connected again. Every line was first come, first served, and even a connection that was never answered cost a fifth of a millisecond.

**Fix.** [The journal](../storm.md#clients-that-give-up-after-a-second) has each part, with what it gained.

**Tests.** `budget.TestACrowdThatGivesUpAndAsksAgainIsServed`, `serve.TestACrowdThatGivesUpCostsNoHandshakesAndFewGoroutines`, `serve.TestARequestWhoseClientHasGoneReachesNoHandler`,
`intake.TestARequestWhoseClientHasGoneIsNotChecked`, and the checker's `impatient`. `intake.TestOnlyACrowdIsHeldAndNeverPastItsAnswer` now wants the shorter hold, and none on an old connection.
