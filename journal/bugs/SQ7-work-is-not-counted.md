# SQ7: one key's free work made the leader refuse everybody

Status: fixed

**How it showed.** Bursts of transactions of 256 empty cancels took the backlog to 6.6 blocks, and a modest user was refused most of the time.

**Cause.** Shares and the gate's foresight counted signatures and bytes, and never work.

**Fix.** A transaction counts for its largest share of any of a block's caps. That alone still refused 45 of the modest user's 78 attempts,
since three gates each let two blocks through at once. So from three blocks of backlog the leader also refuses keys that have lately had much.

**Tests.** `TestABurstOfWorkIsNotTakenWhole` in `intake`, and `TestBurstsThroughSeveralGatesLeaveRoomForAModestUser` in `leader`.

**Cost.** The gate reads each transaction's operations once more, also for those that it refuses. Bursts under some 256 keys could still fill the last block of the backlog, until [SQ112](SQ112-unfilled-orders-shut-everybody-out.md).

Second reading: in blocks of 512 signatures, 1/256 is two transactions, so the leader took modest users for bursts. The share is now at least 16 (`TestAFewTransactionsAreNoBurstThoughBlocksAreSmall`).
