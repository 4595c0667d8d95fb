# History that is whole, or says that it is not

**Problem.** A verifier that had started from a snapshot answered a lookup of a final payment with `not_found`, and gave a statement that began at the snapshot and added up.
With one of two verifiers replaced, about half of the calls were wrong. With both replaced, an invoice was paid again. The default budget kept an hour and a half at 40,000 a second.

**Saying so.** A flag on the answer would be ignored by every released client. They do treat `out_of_range` as "ask another", so the default is that refusal, and a short
answer must be asked for. The price is that a node with a short history cannot say `not_found` of an id unless the caller bounds the search with `after_height`.

One case was found only by reading: an operator can post a second copy of an old transaction. A short node found that copy, and said that the transaction had changed nothing.

**Getting it back.**

| option | for | against |
| --- | --- | --- |
| Copy segments from another verifier | as fast as the network; works on a pruned ledger | no root covers history, so it would be taken on trust; and the other may be gone too |
| Start from genesis instead of a snapshot | no new code | the node defends nothing until it has caught up |
| **Replay from genesis beside the node, on a second state** | trusts nobody; can pause at any block | a second state in memory; needs an unpruned ledger node; the time grows with the chain |

The log used to drop everything before a hole. Now segments are ordered by position, a view starts after the last gap, and a filler writes into gaps. So a damaged page costs the
rest of one segment, and on a pruned ledger what came before it can still be looked up. A snapshot's last batches become final after the snapshot, and the node that took it never saw
them begin, so the refill runs the ledger on past the gap for their stories.

**How much.** The default is now no budget, with an alert before the disk's reserve costs any. A fixed default of any size loses history in silence at some rate.

**Measured.** One run on a shared 32-core machine that was busy with other work: 13 processes, a million accounts, 2 s blocks, and `quayside load` at 40,000 a second for 80 s.
One verifier was killed and its history deleted. It refused a statement with `out_of_range`, and refilled 1.66 million transactions in 3.8 s while the load went on.
The load saw no refusal or violation, p99 to `posted` was 2.2 s, and two accounts' statements of 11 and 9,346 lines matched another verifier's. A refill of hours was not tried.
