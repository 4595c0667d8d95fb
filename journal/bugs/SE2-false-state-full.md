# SE2: the leader's preview foresaw `state_full` for withdrawals that had room

Status: fixed

**How it showed.** By reading. Once the outbox had been full, the leader's feed showed `state_full` for withdrawals that were then made, and each cost a rebuild.

**Cause.** The leader's trial ran with a payout cursor of 0, so it never cleared what the ledger had paid.

**Fix.** It runs with the cursor of the last block.

**Test.** `TestATrialKnowsThatPayoutsMakeRoomInTheOutbox` in `posted`.

**Cost.** None.
