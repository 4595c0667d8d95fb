# V4, OP12: history did not give the disk back when replay needed it

Status: fixed

- **How it showed.** Malformed frames filled the journal and added almost nothing to history, which dropped nothing though the disk was short. After a stop on a full disk, lowering `history_mib` as the message advised freed nothing.
- **Cause.** History was trimmed only when one of its own segments filled, and after it had made the next file.
- **Fix.** It is also trimmed before each block is appended, when it is opened and before anything is written, and when the reserve is set.
- **Test.** `TestRoomIsGivenBackWithoutWaitingForASegmentToFill`, for a disk that others fill, one that is full at the start, and a lowered budget.
- **Cost.** One `statfs` for each block.
- **First case, run again.** On a small disk that is filled under load, the node stops with its advice, and starts with `history_mib = 1`.
- **Second reading:** read trimming against a seal in progress, a refill and recovery; no fault found. Not run again on a small disk.
