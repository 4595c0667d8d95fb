# PR8: an expired cancel makes a turn change an outcome

Status: fixed

**How it shows.** If an account's accepted cancel expires, its next order can lack funds in a [turn](../../docs/contributors/turns.md), though another cancel has just freed enough.
A model found it by reading: item 30 of [the contradictions](../one-list.md#the-contradictions).

**Cause.** Package `unposted` allows for credits that may never come, but not for what an unposted cancel frees. So the order stays in the turn, and draws before the second cancel runs.
The test uses the executor alone. One attempt through a leader, with a cancel that really expired, did not show it, and why was not found.

**Fix.** What a cancel or a replacement frees counts as an unposted credit if its transaction has a last block. Only the preview's record changed, in editions 2 and 3, and no rule.

**Cost.** A maker whose cancels can expire, and whose spare funds are less than those have freed in the last few blocks, has more of its orders run after the turn, on one core. That was not timed.
Counting every cancel would have done so to all makers who use most of their funds.

**Test.** `execute.TestALostCancelSpoilsNoMoveOfABid`. Its cancel now has the last block by which it is lost, and it covers both editions, on one core and on several. It was not staged on real processes.

Second reading: nothing was found in the change, and the new test is as strict as the old. It was not run.
