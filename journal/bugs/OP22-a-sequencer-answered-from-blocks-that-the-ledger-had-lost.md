# OP22: a sequencer answered from blocks that the ledger had lost

Status: fixed

**How it showed.** Found by a tester of the operator's tools. In a restore of the whole cluster, one sequencer kept its `data/`. It led, `status` was healthy, a lost payment was `USED`,
and a new one was accepted and never posted. Later all three waited to "catch up with the ledger" for good, and nothing said what to do.

**Cause.** The view used its checkpoint unchecked, and called itself synced because it was past the tip. The empty sequencers copied the old log, whose last posted chunk the ledger lacked.

**Fix.** A checkpoint is not used for any answer until the next block has proved it. A leader already waits until its view has the log's last posted chunk, so nothing is accepted.
A node whose checkpoint or log is ahead of a proven roll call of the validators says so in `Status`, with the folders to rename.

The group does not drop the log by itself. That needs a new kind of entry, which the last release cannot read, and would discard accepted transactions if the ledger's true disks turn up.

**Test.** `posted.TestACheckpointOfBlocksThatTheLedgerHasLostIsNotUsed` and `sequencer.TestALogFromBeforeTheLedgersRestoreTakesNothingAndSaysWhy`.

**Cost.** A restarted sequencer refuses with `CATCHING_UP` until it has one block after its checkpoint. So one that cannot reach the ledger no longer passes transactions on.
After the slip, the sequencers stay closed until the operator has renamed all three folders.

Second reading: on real processes, 22 rounds of killing sequencers, often with some or all ledger nodes, each ended healthy. All 5,060 transactions were posted, and no sampled `Status` advised renaming a folder.
A sequencer that kept its disk through a restore closed all three with that advice, which worked. One that came back after the others had gone on answered truly. The changed test is as strict as before.
