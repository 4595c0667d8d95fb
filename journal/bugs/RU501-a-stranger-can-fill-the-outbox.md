# RU501: a stranger can fill the outbox

Status: open

**How it shows.** By [counting what a stranger pays](../outbox.md#what-a-stranger-pays). Under a 7-day window, 42 million units of fees fill the outbox for 8 days. Others' withdrawals answer `state_full`, and must be forced.

**Cause.** A withdrawal holds a cell until its payout, and its fee does not rise as the room fills.

**Not built.** Spare cells at a doubling price, as for keys. A forced withdrawal already passes a full outbox for the usual fee, so nobody is kept from leaving.

**Test.** `exchange.TestAStrangersWithdrawalsLeaveRoomForAnothers` is expected to fail.
