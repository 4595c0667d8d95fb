# OP60: a second restore gave out the first one's account numbers

Status: partly fixed

**How it showed.** A tester of the promises restored a backup, had a carrier open an account, lost all five ledger machines, and restored the same backup again. A stranger got the carrier's number, and was paid its 900 USD. The verifiers had run throughout.

**Cause.** An act skips past the restores that its drafter knows of, and only the validators' homes kept that record.

**Fix.** A verifier keeps the eras through the furthest restore that it has seen, outside its data. `quayside act` asks those in `node.toml`. A node asks them again before the second block, and if one shows a restore that skipped as far, it waits for another act.

**Not taken.** A skip that follows from the act's date would need no memory, but would use numbers up with time and not with restores. Having readers refuse the second act would leave them unable to follow the third, which is built on it.

**What is left.** Nothing remembers the first restore if the homes and every listed verifier's are lost too. `act.TestASecondRestoreThatNobodyRemembersGivesOutNoNumberTwice` is expected to fail.

**Tests.** `operate.TestNothingOfTheLostBlocksCountsAfterARestore`, `validator.TestARestoreThatWouldGiveOutAnEarlierOnesNumbersMakesNoSecondBlock` and `act.TestOneBackupThatIsRestoredTwiceGivesOutNoNumberTwice`.

Second reading: following the guide showed the same fault before the fix, with account 2228225 given out twice. With it, a second restore on new machines, from a backup made in a pause, skipped past the first. [ER86](ER86-a-lost-decree-had-raised-the-room.md) is another way for numbers to come round.
