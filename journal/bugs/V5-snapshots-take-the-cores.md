# V5: a stranger's snapshot requests took the defender's cores

Status: fixed

**How it showed.** Two clients asked for a snapshot, hung up and repeated. The challenger's clock use nearly tripled.

**Cause.** Each request copied the final state on all cores, with no limit on how often.

**Fix.** A copy may begin once in 5 blocks, or in 10 s if that is sooner. Each piece of a download also waits up to 1 s for moves that are late.

**Test.** `verifier.TestAStrangerCannotHaveTheStateCopiedOverAndOver`.

**Cost.** A download may wait for its turn, and is slow during a hard dispute.

Second reading: read only, with no finding.
