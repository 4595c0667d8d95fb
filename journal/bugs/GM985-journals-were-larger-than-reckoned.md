# GM985: journals were larger than reckoned
Status: fixed

**How it showed.** Edition 4's prices let a unit write more, and neither formula knew the edition. A challenger's disk allowed 15 bytes of journal a unit, and a long window's clock 13. An attack that aims at bytes, `bales`, writes 30.3.
It writes 16.9 under edition 3, where a week's slowest move was then 100 minutes on the stated machine, and not 86.

**Cause.** Both figures came from attacks that aim at the rules' thread, and each had its own constant.

**Fix.** `Limits.MostJournalBytes` allows 35, or 20 before edition 4, for both. The machine of a long window follows from its terms and its edition, and `decree upgrade` names a larger one or refuses.

**Tests.** `hostile.TestBalesKeepsItsShareOfTheJournalThatAnEditionIsAllowed`, `challenger.TestAWeeksDefaultTermsFitItsClock`, `cli.TestAnUpgradeToEdition4NamesTheMachineThatALongWindowThenNeeds`.

**The limit.** It is the most that one search found, with a sixth added, and not a bound. [The search](../long-window.md#200000-a-second) has the other attacks.
