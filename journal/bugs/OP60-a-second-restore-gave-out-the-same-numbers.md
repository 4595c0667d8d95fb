# OP60: a second restore gave out the first one's account numbers

Status: fixed

**How it showed.** A tester of the promises restored a backup, had a carrier open an account, lost all five ledger machines, and restored the same backup again. A stranger got the carrier's number, and was paid its 900 USD. The verifiers had run throughout.

**Cause.** An act skips past the restores that its drafter knows of, and only the validators' homes kept that record.

**First fix, now deleted.** Verifiers kept the furthest restore that they had seen, and `quayside act` and the nodes asked them. That failed if their homes were lost too.

**Fix.** [The skip follows from the signers' clocks](../account-numbers.md), and accounts open more slowly than it grows.

**Tests.** `act.TestASecondRestoreThatNobodyRemembersGivesOutNoNumberTwice`, `ledger.TestNoRunOfRestoresGivesOutANumberTwice` and `operate.TestNothingOfTheLostBlocksCountsAfterARestore`.

Second reading, of the first fix: following the guide showed the same fault before the fix, with account 2228225 given out twice. With it, a second restore on new machines, from a backup made in a pause, skipped past the first. [ER86](ER86-a-lost-decree-had-raised-the-room.md) is another way for numbers to come round.
