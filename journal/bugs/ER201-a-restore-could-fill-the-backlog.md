# ER201: Under a long window, a restore could stop trade for days at the backlog's limit

Status: fixed

**How it showed.** By reading, and then in a test that sets the weights. No cluster was run to that limit.

**Cause.** A restore voids the undecided roots, so nothing is final for one more window. The limit had room for a window and two periods. By arithmetic, a chain at over 64% of its caps reaches that.

**Fix.** From edition 3, the limit is a window higher until the batches from before the restore are decided, as it is during a hold. Edition 2's limit is released, and stays.

**Cost.** None in sizing, since `MostBacklog` has that window already. A restore during a hold gets no second one.

**Test.** `ledger.TestARestoreUnderALongWindowLeavesRoomForTheWindowThatItAdds`.

Second reading: nothing found, by reading only.
