# GM200: under a long window, an early crowd could outlast a verifier that left at the close

Status: partly fixed

**How it showed.** It is what the fix of [GM2](GM2-crowd-outlasts-the-window.md) left, and was shown in a small game. Early liars on many roots are halved in each round, so enough of them last past the window. A verifier that then leaves loses to the survivor.

**Cause.** A long window had no retrial. Its rounds drop duels, so "has beaten every rival that it was dealt" would be true of a liar that had only stalled.

**Fix.** From edition 3, a backer that has drawn on none of its allowance when the window closes is unheard, and its root cannot lose without a retrial. Two cases came out of the argument:

- A verifier that came late has no allowance in the window that it restarts. To be live at the close is then to have kept pace, so it counts too.
- A retrial refills allowances. Otherwise liars could prolong a dispute until the outages of a verifier that stays added up, and win where they had lost before.

**Cost.** The 23.7 days for a verifier that stays now count from the last retrial, and only the 2,048 restarts bound those ([PR4](PR4-retrials-lengthen-disputes.md)). One retrial is enough for R12 to stop trade.
At 7 days it takes over 211 stakes. The simulator's 300 and 2,000 who stall win none: 7.0 and 8.8 days, and 9.3 and 9.9 with outages, as before. They do not play for one, and no attack that does was built at full size. In 300 small games there were 21 retrials.

**Weighed.** With no refill, a verifier that never has an outage would meet about four retrials at most, since the liars' weight is not renewed. But one that has spent its allowance would meet any number, each with a chance to lose.

**Left.** Chains before edition 3 keep all of GM2, since their rules are released.

**Tests.** In `game`: `TestAVerifierThatIsUpOnlyInALongWindowBeatsMoreLiarsThanOneTableSeats`, `...InLongWindowsBeatsAnyCrowd`, `TestALongWindowThatIsWatchedIsWonAgainstAnyNumberOfStakes`, `TestAVerifierThatWasLateForOneLongWindowIsHeardInTheNext` and `TestALongWindowsRetrialRefillsAllowances`.
`gamesim.TestRandomLongWithRetrials` keeps its own books of allowances. `game.TestBeforeEdition3AVerifierThatIsUpOnlyInWindowsBeatsACrowd` is expected to fail. No retrial was run on real processes.

Second reading: read only, and no way was found for a false root to win or a true one to lose. That covered the block of the close, late and restarted backers, a restart with a retrial owed, saved states and earlier editions. The referee no longer bounds how many retrials a long window has among over 211 stakes, as the protocol does not.
