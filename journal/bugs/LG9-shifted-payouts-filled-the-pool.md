# LG9: a stranger with no money throttled payouts

Status: fixed

**How it showed.** 256 payouts that start at withdrawals 0, 1, 2 and so on filled the pool. A block paid 767 withdrawals of 10,240.

**Cause.** None of them covers another, and a full pool dropped the latest run.

**Fix.** It first drops a payout that the best run covers without using.

**Test.** `ledger.TestShiftedPayoutsCannotCrowdOutLaterOnes`.

**Cost.** One pass over the queue for each payout that arrives while it is full.
