# ER86: numbers come round past a room that a lost decree had raised

Status: fixed

**How it showed.** A restore skipped by the room in its backup, and by any amendment that is pending there. A later decree may have raised `room.new_keys`. If the lost blocks then filled the old room, 2.2 million keys by default, the numbers past it get new owners.

**Cause.** No header shows the terms or the count of keys, so nothing proves them once the blocks are lost. A verifier's bare word could use up the 250 million numbers in one act. A bound on each decree does not bound how many were lost.

**Fix.** [The skip no longer depends on the room](../account-numbers.md). It is past all that an unrestored chain can reach, and a restored one is bound by time.

**Tests.** `ledger.TestARestoreSkipsPastARoomThatALostDecreeRaised` and `exchange.TestAfterASkipOneAccountOpensForEachSecondWhateverTheRoom`.
