# PR8: an expired cancel makes a turn change an outcome

Status: open

**How it shows.** If an account's accepted cancel expires, its next order can lack funds in a [turn](../../docs/contributors/turns.md), though another cancel has just freed enough.
A model found it by reading: item 30 of [the contradictions](../one-list.md#the-contradictions).

**Cause.** Package `unposted` allows for credits that may never come, but not for what an unposted cancel frees. So the order stays in the turn, and draws before the second cancel runs.
The test uses the executor alone. One attempt through a leader, with a cancel that really expired, did not show it, and why was not found.

**Test.** `execute.TestALostCancelSpoilsNoMoveOfABid` is expected to fail. It was not staged on real processes, and no fix was tried.
