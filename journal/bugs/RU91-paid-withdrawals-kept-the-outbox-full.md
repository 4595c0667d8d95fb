# RU91: paid withdrawals kept the outbox full

Status: fixed

**How it showed.** By reading. After refunds or forced withdrawals had passed the room, withdrawals answered `state_full` though the ledger had paid every one. A million too many took half a million refusals to clear.

**Cause.** The rules counted cells, and each withdrawal clears only two.

**Fix.** Edition 2 counts unpaid withdrawals. The cells keep their bound, since a new withdrawal clears at least one while any is paid.

**Test.** `exchange.TestPaidWithdrawalsGiveTheirRoomBackAtOnce`.
