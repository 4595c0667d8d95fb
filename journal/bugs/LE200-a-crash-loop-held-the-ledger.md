# LE200: A verifier that crashed in a loop held a restarted ledger without limit

Status: fixed

**How it showed.** By a model's reading of [ER115](ER115-a-stuck-verifier-halted-the-ledger.md)'s fix.

**Cause.** Each rise after a fall counted as a replay under way.

**Fix.** After four falls, only a block above that verifier's highest counts. One fall would be too few: a replay that begins again must still hold the ledger.

**Cost.** A fifth replay that takes over 10 minutes to pass the earlier ones no longer holds it.

**Test.** `validator.TestAVerifierThatCrashesInALoopDoesNotHaltTheLedgerForGood`.

Second reading, of the code alone: nothing new was found.
