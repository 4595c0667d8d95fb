# GM75: false deeds grew the ledger's state for good
Status: fixed

**How it showed.** By reading. A stranger could sell 2,000 invented withdrawals to itself in each block. In 5.3 hours that passed the 1 GiB which a snapshot or a sequencer's checkpoint allows for the ledger's state.
A verifier could also queue 64 copies of that state for its disk.

**Cause.** Only a payout removed a deed, and nothing capped them.

**Fix.** The ledger holds at most 8,388,608. A payout's proof already shows whether it ends the outbox. When it does, any deed that is left from the final batch's blocks is of no withdrawal, and is swept.
Checkpoints that wait for the disk are bounded by their bytes.

**Tests.** `ledger.TestADeedOfNoWithdrawalGoesOnceAllOfItsTimeArePaid`, `TestASaleWithNoRoomForItsDeedIsPassedOver`, `replica.TestCheckpointsThatWaitForTheDiskAreBoundedInBytes`.

**Rejected.** Expiry by age: a buyer whose payout came late would lose its money.

**Cost.** Filling the room stops sales for a window. That takes the same fees as filling the outbox, which stops all withdrawals but forced ones. Under a short window it cannot be filled without a long dispute.
