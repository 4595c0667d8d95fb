# CL44: an order landed behind a forced cancel that had reported success

Status: fixed

- **Found by** a tester of the clients.
- **Showed:** frozen sequencers held an order, and woke 8 blocks into a `cancel-all --force`. It exited with 0, and the order rested behind the cancel, in 12 of 12 tries.
- **Cause:** the fix of [M15](M15-stale-order.md) took a forced cancel to wait all of `inbox_blocks`. That is only its bound: a leader places the inbox at once.
- **Fix:** `Client.ForceCancel` forces the cancel, waits until every earlier order with the default life has expired, reads the account's orders, and forces it again if one rests.
  `order cancel` and `cancel-all` use it with `--force`, and the manuals' promise now names it. A held order can still trade before it returns, as it could before the cancel.
- **Not chosen:** holding the cancel back until those orders are dead, which leaves all the resting ones open for up to twice as long. A rule that voids them would change the guest.
- **Test:** `jobs.TestAnOrderHeldUntilAfterAForcedCancelDoesNotRest`.
- **Cost:** the first cancel lands as soon as before, but the report takes about 32 blocks even with healthy sequencers. An order that lands behind it costs a second ledger fee.
  The fix caused [CL51](CL51-a-forced-cancel-kept-its-key-locked.md), and left [CL52](CL52-a-forced-order-outlived-a-forced-cancel.md), whose fix doubles the wait.
- **Second reading:** the first case left no order in 18 tries, with wakes after 8, 20 and 27 blocks. A revoked key, an unpaid fee, SIGTERM and a repeated command each got a true answer. Three cases did not hold, as of babbc89:
  - The command kept its key file locked while it waited. With no fault and 2 s blocks, the second of four forced cancels landed after 69 s, and the last two gave up with their orders resting, in 2 of 2 tries. Before the fix all four took 16 s.
  - A forced order lives for 60 blocks. One whose link stalled for 8, with the sequencers down, rested after `cancel-all --force` had reported, in 2 of 2 tries.
  - Under edition 0 no order expires, but the command said that it waited until none could land. With a wake after 40 blocks, 2 of 6 rested.
