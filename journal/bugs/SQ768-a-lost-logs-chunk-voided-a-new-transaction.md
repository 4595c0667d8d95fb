# SQ768: a lost log's chunk voids a transaction that the new log accepted

Status: open

**How it shows.** The promise check found it once, in `restored-most`, as a break of POST-2. All three sequencers' disks were restored while the ledger was halted. The new leader accepted a transfer under a nonce that the lost log had used.
When the ledger went on, the lost log's chunks landed first, and the transfer was posted to no effect. Both commands said that the outcome was unknown. Nothing was paid twice, and nothing posted was lost.

**Cause.** A leader takes each key's next nonce from the posted state and its own log. It cannot see chunks that ledger nodes hold and no block has yet.

**Why it is open.** It was found after the release's code was frozen, and no fix was tried. A leader that may have lost its log could first rotate the posting key to itself, as a start beside one peer does, and accept nothing until that has landed.
Whether a rotation ends the chunks that are held has not been checked. It would cost a block or two at each joint start.

**Test.** `sequencer.TestWhatANewLogAcceptsIsNotOvertakenByTheLostOnesChunk` is expected to fail. The ledger picks either chunk, so a run can miss it.
