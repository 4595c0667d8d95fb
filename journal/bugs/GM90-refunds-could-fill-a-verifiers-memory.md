# GM90: under a long window, refunds could fill every verifier's memory

Status: fixed, within a stated limit

**How it showed.** By reading. A deposit to an account that does not exist is refunded as a withdrawal, however full the outbox is. At 1,024 a block, 8 days hold 354 million, or 82 GB, for 10 units each.
A verifier of the stated 37 GB would run out in under 4 days, and a false root would then meet no challenger.

**Cause.** The worst state leaves refunds out, which was harmless while they waited for about 330 blocks.

**Fix.** Under a long window a block takes 64 deposits and forced transactions, and the pools price them by that share. The overflow is then 22 million cells, or 5.1 GB, which `init` prints.

**Test.** `ledger.TestALongWindowTakesFewItemsThatCouldPassAFullOutbox`. No verifier was run out of memory.

**Rejected.** Refusing a refund would lose the deposit. Lowering `inbox_items` would also slow listings, and clients size those by the genesis's value.

**Cost.** Such a chain takes 32 deposits a second. The check of the clock leaves the overflow out. It would add 4 minutes to the slowest move's 85, of 120.

**Since.** The memory that `init` and decrees state includes those 5 GB (`cli.TestALongWindowsStatedMemoryHoldsItsOverflow`). A dispute that holds payouts up adds 0.64 GB a day, which is [PR6](PR6-the-state-outgrows-its-memory.md).
