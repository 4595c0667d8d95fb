# One follower, and a verifier that always comes back

**Problem.** Sequencers and verifiers each had their own way to start and to follow the ledger. Only the verifier's could start from a snapshot, so on a ledger
that prunes, sequencers that had been away exited for ever. The verifier exited too if the one unpruned node was down for two seconds, and on any damaged file,
even a page of history that a stranger's read had touched. Three copies of "how fresh is this height" counted in three ways.

**The follower.** `follow.Core` is a step function: the result of the last action in, the next action out. One shell runs it for the sequencer, the verifier and the refill.

| option | for | against |
| --- | --- | --- |
| The core also owns the queues to replay, history and the disk | the simulator would cover them | the sequencer has no such queues, and execution is about to be rewritten for speed |
| **The core owns the ledger's state, the choice of a start and when to save; a `Machine` does the rest** | one seam for any executor | the verifier's queues are tested only in real time |

A first draft rebuilt by itself when its own checkpoint did not match the next block's state hash. That was wrong. A checkpoint has a checksum, so a mismatch is never
damage: it means that the ledger has forked or been restored, and the history kept beside it would then be of another chain. The follower halts and says so.

**Damage.** Mending the replay engine in place was considered and not built. The challenger, the payer and every read hold the engine, and a journal part that is lost
cannot be recomputed without the state before it. So the node is replaced within its process, from the best final state left: the one in memory, or else the snapshot file
moved along the journals that are whole, or else a peer's, or else genesis. The same path serves a ledger that has pruned the next block. It costs a replay of the undecided batches.

What is left: with the snapshot file damaged, or a journal between the final batch and that file found damaged at a start, there is no local state to go back to. A lone defender
on a long chain then replays from block 1. Keeping a second snapshot would close that, for twice the writes, and was not done.

**The ledger's state in each batch's file.** It was written whole, twice: 51 MB each after a million withdrawals. Chunks by content would cost 4 KiB for each scattered balance.
Tracking changed rows inside the ledger's state machine would cost least, but puts a storage concern into consensus code. The encoding is one long table between two short parts,
so a delta that finds the table's shift and compares 64 bytes at a time is enough, and knows nothing of the ledger. The state is still encoded and compared whole in memory for each batch.

**A fresh height.** The verifier took n - q + 1 answers, by address, from nodes in any condition. That is right only if none lies or has lost its disk. The sequencer took a quorum,
which would keep a verifier that reaches 3 of 5 from ever starting. The rule is now n - q + f + 1 keys that vote and are not behind. A validator's own guard stays apart:
it asks what its own key has signed, over the peer links, and needs a quorum for that.
