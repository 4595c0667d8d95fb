# ER202: A restore with slow clocks gave out lost account numbers again

Status: partly fixed

**How it showed.** By reading [the design](../account-numbers.md), and then in a test. With a clock an hour behind, `act` signed a skip to numbers that a running verifier had seen in use.

**Cause.** The numbers follow from the date alone.

**Fix.** Each surviving verifier tells its next account number, and a signer refuses if its own date would start below that.

**Weighed, and not built.** Skipping to the verifier's number. A false one could then use up all numbers for good. As it is, it can only hold up a restore until it is stopped.

**Left.** With no survivor, two restores of one backup at one date differ only in their random bytes, and the design shows why those will not do.

An archive that is off the ledger's disks now [has the first restore's blocks](ER420-a-restore-ends-a-key-without-its-successor.md), so the second goes on from those: `validator.TestASecondRestoreFollowsTheTailThroughTheFirst`.

**Tests.** `act.TestASlowClockGivesOutNoNumberThatAVerifierHasSeen`. `ledger.TestARestoreWithSlowClocksAndNoSurvivorGivesOutNewNumbers` is expected to fail.

Second reading: nothing found, by reading only.
