# PR1: `leave` can leave one fee behind

Status: fixed in edition 4

**How it shows.** `leave` does not withdraw a balance of asset 0 that equals the withdrawal fee.
A model found it by reading: item 20 of [the contradictions](../one-list.md#the-contradictions).

**Cause.** The fee is waived only for an account that cannot pay it, so here it would take everything, and `emptying` plans nothing. By the manual, a smaller balance also stays once its waiver is used, which the test does not show.

**Test.** `leave.TestABalanceOfExactlyTheFeeLeaves` is expected to fail. It was not staged on real processes.

**The fix.** No plan helps: every withdrawal from such a balance is charged the whole of it, and a deposit that pays the fee gains nothing.
So from edition 4 the rules waive it: `<` became `<=` in `isLeaving`, and likewise in the model, `emptying` and the app's `feeFor`.
`machine.TestEachSwitchOfSpendingControlsGivesItsImagesRoots` fails without it. Earlier editions are frozen.
