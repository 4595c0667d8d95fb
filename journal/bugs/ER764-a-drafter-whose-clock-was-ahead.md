# ER764: a drafter whose clock was ahead can sign no other act

Status: open

**How it shows.** A model found it as a tester, on real processes. The first machine of a restore had a clock a month ahead. It drafted and signed, and the next refused the act.
With the clock set right, the first refused its own new draft, and said to check clocks that were right. Nothing is lost.

**Cause.** An act's number is its drafter's date, and a key that has voted signs no lower number. The drafter votes before any second clock is compared.

**Done so far.** The refusal names the earlier act and the way out, which the tester tried: draft on another validator, and then empty this one's data.

**Why it is open.** Letting the key sign a lower number could give two acts a quorum each. Withholding the vote until others offer theirs, as for an act that loses nothing, changes the protocol, which was frozen.
Comparing with the verifiers' clocks helps only where one survives. None of these was built.

**Test.** `act.TestADrafterWhoseClockWasAheadDraftsAgainOnceItIsSet` is expected to fail.

Second reading: by reading, the new refusal stops only drafts that the same key would have refused to sign.
