# GM114: A throttle that lands just after a decree raises the bond locks the new one

Status: fixed in edition 3

**How it showed.** By reading, while [GM110](GM110-a-throttle-locked-more-than-the-limit.md) was fixed. A throttle that is signed before the switch, and lands after it, locks the new bond whatever `--stake` says.
So does one from a node that is behind, if too few validators tell it the bond. The money is not lost, and `stake release` gives it back less its debt.

**Cause.** A throttle signs no amount.

**Fix.** From edition 3 a throttle can name the most that it may lock, and a challenger names its `--stake`. Not throttling near a switch is no fix, since a hold can last for a window.

**Test.** `game.TestABrakeLocksNoLargerBondThanItsSignerSaw`, and `defender.TestABrakeNamesTheLimitFromEdition3`.

**Cost.** Up to 10 bytes. A challenger names no limit until its own replay has reached edition 3, since a throttle that the ledger refuses is worse than a bond that it can take back.

**Second reading.** Nothing was found in the change. It was not run again.
