# ER106: One lost volume, or one silent lender, blocked other history too

Status: fixed

**How it showed.** A model tester, on 80eb7e1. A volume that a lender had lost stopped all borrowing after it, and hid older transactions from a lookup by id. One that had been replaced failed every later refill. A paused lender made each old read take 30 s.

**Cause.** Each of these went through files or lenders in a fixed order, and ended or waited at the first that failed.

**Fix.** A lender offers only what is sound. A lookup searches lost blocks last. A directory is checked only for the children that are still used, and is dissolved if it is lost itself. The next lender is asked after 1 s, and the one that answers goes first from then on.

**Tests.** `history.TestALostVolumeHidesNothingElseFromAReaderOrABorrower`, `TestASilentLenderIsPassedOverAndThenAskedLast`, `volumes.TestALostVolumeIsReplacedInsideItsDirectory`.
