# OP10: a cancel that came after its upgrade reported success

Status: fixed

**How it showed.** `decree send` printed "enacted the decree to cancel" and exited 0, with the new rules in force.

**Cause.** The ledger took a cancel with nothing pending, and the command checked only that nothing was pending afterwards. [CM2](CM2-lapsed-decree-called-enacted.md) has the command's side.

**Fix.** The ledger refuses such a cancel. Earlier releases put them in blocks, so on a chain that those can still follow a block may hold one, but no pool takes it.

**Tests.** `ledger.TestACancelThatComesTooLateIsRefused` and `ledger.TestAnEarlierReleasesEmptyCancelReplaysButIsNotTakenAgain`.

**Cost.** None.

Second reading: read against b792e2f's `addDecree`. Under its rules only the pool refuses an empty cancel, so its blocks replay and an old proposer's are accepted.
