# GM800: a witness held the prefetcher's guesses, and the challenger lost

Status: fixed

**How it showed.** With the attack `snipes`, release 0.4.0's honest stake went out by its clock in two drills of two, at the default caps on 12 cores. Witnesses took tens of megabytes each, and came at six a block while most cores idled.

**Cause.** The probe found a frame's cells by running the native rules on a trial, which noted every read. The native rules prefetch, and the guest does not. A new host fetches 32 makers for the first fill in each market,
with their tries and balances, and a frame of `snipes` fills once in each of some 500. So a witness had 275,000 cells, where the guest made 59,000 loads in all.

**Fix.** In a trial, a cell that the rules have not used looks empty to the prefetcher, and is not noted. [The decision's entry](../snipes.md) has the numbers, and the slow replay that came with it.

**Test.** `replay.TestAWitnessHasJustTheCellsThatTheGuestUses` compares the two sets, for every attack. It failed before, for `aliases` and `takers` too.

**Cost.** A witness no longer has spare cells, so one cell that only the guest read would lose a duel. Both run one source through the same copies of cells, and that test and the hostile chains compare them.
