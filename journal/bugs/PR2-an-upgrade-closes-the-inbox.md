# PR2: an upgrade's pause closes the inbox

Status: open

**How it shows.** A decree that pauses the chain, such as an upgrade from edition 1, closes the inbox from 30 blocks before the pause until earlier batches are final. No cancel or withdrawal can be forced meanwhile.
A model found it by reading: item 19 of [the contradictions](../one-list.md#the-contradictions).

**Cause.** `checkInboxOpen` refuses an item that would fall due in a pause, when no frame can be placed.

**Test.** `ledger.TestAForcedTransactionIsTakenDuringAnUpgradesPause` is expected to fail. It was not staged on real processes.

**Why it stays.** A pause places no frame, so an item that the inbox took could not run within 30 blocks either. Edition 1, whose upgrade has the pause, is frozen. From edition 2 only a change of the period pauses.
Nothing trades in a pause, cancels go first after it, and its decree gives two windows' notice.
