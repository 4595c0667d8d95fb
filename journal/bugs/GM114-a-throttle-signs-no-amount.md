# GM114: A throttle that lands just after a decree raises the bond locks the new one

Status: open

**How it showed.** By reading, while [GM110](GM110-a-throttle-locked-more-than-the-limit.md) was fixed. A throttle that is signed before the switch, and lands after it, locks the new bond whatever `--stake` says.
So does one from a node that is behind, if too few validators tell it the bond. The money is not lost, and `stake release` gives it back less its debt.

**Cause.** A throttle signs no amount.

**Left to try.** A throttle that names the most that it may lock, in a new edition. Not throttling near a switch is no fix, since a hold can last for a window.

**Test.** `game.TestABrakeLocksNoLargerBondThanItsSignerSaw`.
