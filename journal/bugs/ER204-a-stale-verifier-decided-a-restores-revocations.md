# ER204: A verifier that had missed one restore decided the next one's revocations

Status: fixed

**How it showed.** A model tester, on 45d645c7, in 2 runs of 2. The act revoked the owner's phone, whose number had been a revoked key's in the first lost history. A stolen key came back, and spent 999,000 USD.

**Cause.** [ER113](ER113-a-restore-revived-revoked-keys.md)'s fix believed the verifier with the highest block, in whatever history.

**Fix.** A verifier names its signing id. One from before the cut's is not heard, on keys, offices, the posting key or pruning. Of the others, the newest history counts.

**Test.** `act.TestAVerifierThatMissedARestoreDecidesNoRevocation`.

Second reading: nothing found, by reading only.
