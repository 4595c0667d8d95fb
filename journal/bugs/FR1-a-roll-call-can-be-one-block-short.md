# FR1: a roll call can be one block short

Status: fixed

**How it showed.** On starved cores, the audit of `TestThePromisesHoldAmongCheats` said that a verifier "answered from block 194, and the ledger ends at 193". The audit had asked every validator for the tip after that answer.

**Cause, by reading.** A validator serves a block once it is saved, and runs it afterwards. Its status has the commit of the last block that it has run. So until some validator has run a block, a reader can hold it while every status proves only the one before.

`FreshHeight` trusted the same statuses when every validator answers. It gives a starting verifier its floor and a starting sequencer its horizon, and stands in for a false height. No node has been seen to go wrong by it: one would have to read the block, stop, start and call the roll before any validator had run it.

**Fix.** If a status claims a later block, the roll call asks for its signed header, for a second at most, and the audit fetches the block. A header that takes longer leaves the roll call one short, as before.

| option that lost | why |
| --- | --- |
| add one if a status claims a later tip | the claim may be of a block that no node has, and a halted ledger would then keep its readers waiting |
| the status has the commit of the last saved block | the API promises that of `height`, and peers of earlier releases read it |

**Test.** `ledgerclient.TestFreshHeightCoversABlockThatIsServedAndNotYetRun`, which failed before. It holds a real validator's status one block back. No test forces that moment on the audit.
