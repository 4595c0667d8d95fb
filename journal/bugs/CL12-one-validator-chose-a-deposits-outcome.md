# CL12: one validator could point a deposit at another's outcome

Status: fixed

**How it showed.** A stand-in for one validator of four left an earlier deposit out of its count. The client read that deposit's record, and called its own fate unknown. It would have believed the record of an equal deposit.

**Cause.** A deposit's number in the inbox is summed from counts in blocks' outlines. No signature covers them, and the first node to answer was believed.

**Fix.** Once the deposit is in a block, more nodes than may lie must give the same counts.

**Test.** `e2e.TestOneValidatorCannotGiveADepositAnothersOutcome`.

**Cost.** A deposit asks every ledger node once more for each block that it waited. A client that lists too few nodes still believes them, as in its other reads.
