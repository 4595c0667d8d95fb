# CL52: an earlier forced order landed after a forced cancel had reported

Status: fixed

- **Found by** a tester of CL44's fix.
- **Showed:** with the sequencers down, a trading key forced an order over a link that stalled for 8 blocks. The owner's `cancel-all --force` exited with 0, and the order then rested, in 2 of 2 tries.
- **Cause:** a forced order lives for twice `inbox_blocks`, and the fix of [CL44](CL44-an-order-landed-behind-a-forced-cancel.md) waited for only one of them.
- **Fix:** `ForceCancel` looks at the account's orders after each of the two lives, and cancels again if one rests. The commands' default `--timeout` with `--force` is 4 minutes, to fit that.
  Under the old rules no order expires, so the command no longer says that none can land.
- **Not chosen:** looking into the inbox, which misses an order that is stalled for over 30 blocks.
- **Tests:** `jobs.TestAForcedCancelOutlastsAnEarlierForcedOrder`, `cli.TestAForcedCancelHasTimeToOutlastForcedOrdersByDefault`.
- **Cost:** the cancel lands as soon as before, but the report takes about 62 blocks, measured as 124 s, where it took 32. A last cancel that waits in the inbox adds 30. It can pay three fees, and more if it loses a race for its number, as [CL51](CL51-a-forced-cancel-kept-its-key-locked.md) records.
- **Second reading:** the first case left no order, in 2 of 2 tries, nor did a stall of 25 blocks. CL44's first case left none in 12 tries.
  Orders that were forced 10 and 45 blocks into the wait were both cancelled, for three fees. With the sequencers down, 2 s blocks and default flags, five commands each cancelled twice, and reported within 96 blocks.
  The first test fails without the second wait. Stalls of 40 and 52 blocks showed nothing, since those orders were never posted.
