# GM902: one forced operation could stop every earlier challenger in a hold
Status: fixed in edition 4

**How it showed.** In [a second reading](../second-reading-one-thread.md). A challenger that lacks the new image
[defends the old periods](GM79-an-old-build-left-a-window-undefended.md) through the upgrade's hold. But the inbox took the new edition's
operations from the switch on, and an earlier build cannot decode a block that has one. So a liar could force an `unguard`, for one fee.

**Fix.** The inbox takes an operation of edition 4 or later only once the old image judges no more. Sequencers take them from the switch.

**Test.** `ledger.TestForcedOperationsOfEdition4WaitForTheUpgradesHold`.

**The cost.** An account that is guarded during the hold cannot force a withdrawal until that ends, about a window after the switch.

**The limit.** By our reading the upgrade to edition 3 has the same gap, and its rules cannot change.
