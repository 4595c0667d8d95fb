# D5: a new kind of decree stopped earlier verifiers without notice

Status: fixed

**How it showed.** Found by reading. A verifier of an earlier release exits at a transaction that it does not know. Strangers could send none. But the validators could decree the move to the open game at any time,
and every outside watcher that had not upgraded would stop in that block, with batches undecided. A liar could then have made a false root final.

**Cause.** The notice of two windows began with a decree that those verifiers could not read.

**Fix.** A ranked chain on edition 0 refuses the new decrees. Its rules are upgraded first, by a decree that every release reads. Old verifiers then stop after that notice, when every batch is final.
A chain whose books are too large to move cannot upgrade, and is exempt, or it could never leave the ranked game.

**Test.** `ledger.TestNothingStopsAnEarlierReleasesVerifierBeforeAnUpgradeDoes`.

**Cost.** Such a chain pauses twice, and plays the ranked game for about three windows longer.

Second reading: read against b792e2f's `addDecree`. It refuses only decrees that that release cannot decode, so old and new validators agree. Not run against the old binary.
