# ER764: a drafter whose clock was ahead can sign no other act

Status: fixed

**How it shows.** A model found it as a tester, on real processes. The first machine of a restore had a clock a month ahead. It drafted and signed, and the next refused the act.
With the clock set right, the first refused its own new draft, and said to check clocks that were right. Nothing is lost.

**Cause.** An act's number is its drafter's date, and a key that has voted signs no lower number. The drafter votes before any second clock is compared.

**Fix.** The first signer of a lossy act only offers its vote, as every signer of one that loses nothing does. It casts it when it runs, and has seen enough others. An offer opens no era,
so one that is dated over a day ahead binds the key to nothing. Later signers vote at once, since each has compared the number with its own clock.

**Not taken.** Letting a key that has voted sign a lower number could give two acts a quorum each. The verifiers' clocks help only where one survives.

**Cost.** If the drafter's vote is needed, the drafter must be started. Two signers whose clocks are both over a day ahead still bind the second, which the refusal explains.

**Tests.** `act.TestADrafterWhoseClockWasAheadDraftsAgainOnceItIsSet` failed before. `TestAKeyThatHasVotedForAnActSignsNoLowerOneWhateverItsClock` has the limit.
`TestAKeySignsOneActForANumberAndNoneTwice` now counts the drafter's offer, where it counted its vote.

Second reading: nothing found in the fix, by reading. That test no longer covered a key that had voted, so it now runs for the second signer too.
