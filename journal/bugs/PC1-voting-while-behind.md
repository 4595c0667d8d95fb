# PC1: a node that was still far behind voted
Status: fixed

**How it showed.** On a crowded machine a wiped node said that it voted at block 583, with the ledger at 706. It signed nothing twice.

**Cause.** Its fence is set once, at its start, and the ledger moves on while it catches up.

**Fix.** It also waits until it is within a block of the tip.

**Test.** `validator.TestANodeThatIsPastItsFenceAndStillBehindDoesNotVote`.

**Cost.** None. The same run caught up at only 17 blocks a second, under a load of 400; that was not changed.

Second reading: read, and ran its test under the race detector. Found nothing.
