# SQ768: a lost log's chunk voids a transaction that the new log accepted

Status: fixed

**How it shows.** The promise check found it once, in `restored-most`, as a break of POST-2. All three sequencers' disks were restored while the ledger was halted. The new leader accepted a transfer under a nonce that the lost log had used.
When the ledger went on, the lost log's chunks landed first, and the transfer was posted to no effect. Both commands said that the outcome was unknown. Nothing was paid twice, and nothing posted was lost.

**Cause.** A leader takes each key's next nonce from the posted state and its own log. It cannot see chunks that ledger nodes hold and no block has yet.

**Fix.** [The fence](../fence.md). The first guess, to rotate the posting key to itself, ends no chunk.

**Test.** `sequencer.TestWhatANewLogAcceptsIsNotOvertakenByTheLostOnesChunk` failed before: on wiped disks, on restored ones, and with a failover while the fence waits.
