# FR1: a roll call can be one block short

Status: fixed

**How it showed.** On starved cores, the audit of `TestThePromisesHoldAmongCheats` said that a verifier "answered from block 194, and the ledger ends at 193". The audit had asked every validator for the tip after that answer.

**Cause, by reading.** A validator serves a block once it is saved, and runs it afterwards. Its status has the commit of the last block that it has run. So until some validator has run a block, a reader can hold it while every status proves only the one before.

`FreshHeight` trusted the same statuses when every validator answers. It gives a starting verifier its floor and a starting sequencer its horizon, and stands in for a false height. No node has been seen to go wrong by it: one would have to read the block, stop, start and call the roll before any validator had run it.

**Fix.** If a status claims a later block, the roll call asks for its signed header, for a second at most, and the audit fetches the block.

| option that lost | why |
| --- | --- |
| add one if a status claims a later tip | the claim may be of a block that no node has, and a halted ledger would then keep its readers waiting |
| the status has the commit of the last saved block | the API promises that of `height`, and peers of earlier releases read it |

**Test.** `ledgerclient.TestFreshHeightCoversABlockThatIsServedAndNotYetRun`, which failed before. It holds a real validator's status one block back. No test forces that moment on the audit.

## A slow header still left it short

The first fix took a header that did not come in time for one that did not exist. That time was a second, or what the caller had left, and a verifier's first roll call has 250 ms.

| option | why not |
| --- | --- |
| wait longer | the same fault, later, and a liar makes every roll call pay for it |
| fail the roll call while a claim is unsettled | one false claim would keep every reader of a halted ledger from starting |
| the status waits until the block has run | a slow validator would look dead |
| **the status carries the proof, in a field of its own** | |

**Fix.** While a node serves a block that it has not run, its status has that block's signatures as `served_commit`. No answer then depends on a timeout. The header is still asked for on a bare claim, for nodes of earlier releases.

**Test.** `validator.TestARollCallCoversAServedBlockThoughNoHeaderComes` holds a real validator between saving a block and running it, and answers no request for a header.
