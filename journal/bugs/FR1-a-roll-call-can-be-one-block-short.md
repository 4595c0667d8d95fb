# FR1: a roll call can be one block short

Status: partly fixed

**How it showed.** On starved cores, the audit of `TestThePromisesHoldAmongCheats` said that a verifier "answered from block 194, and the ledger ends at 193". The audit had asked every validator for the tip after that answer.

**Cause, by reading.** A validator serves a block once it is saved, and runs it afterwards. Its status has the commit of the last block that it has run. So until some validator has run a block, a reader can hold it while every status proves only the one before.

**Fixed.** The audit fetches one more block if a status claims it. No test forces that moment.

**Left.** `FreshHeight` trusts the same statuses when every validator answers. It gives a starting verifier its floor and a starting sequencer its horizon, and stands in for a false height. No node has been seen to go wrong by it: one would have to read the block, stop, start and call the roll before any validator had run it.

| option | why not yet |
| --- | --- |
| add one if a status claims a later tip | the claim may be of a block that no node has, and a halted ledger would then keep its readers waiting |
| the status has the commit of the last saved block | the API promises that of `height`, and peers of earlier releases read it |
| the roll call fetches the claimed block's header, for a short time | the best so far. Not built |

**Test.** `ledgerclient.TestFreshHeightCoversABlockThatIsServedAndNotYetRun`, on made-up statuses.
