# GM3: an outage that the clock allows for let a false root through

Status: fixed

**How it showed.** A verifier's backing waited behind every other bond. The verifier went down for 91 blocks, which is its clock's spare. A false root was final in block 302. See [the fourth reading](../fourth-reading.md).

**Cause.** A backing lived 70 blocks, by a parameter of its own. When the clock grew, nothing made that follow, so the backing expired in the queue.

**Fix.** The parameter is gone. A backing's life follows from the clock: the largest spare on any ledger, and time to send the next one. That is 113 blocks.

**Test.** `game.TestAWaitingBackingOutlastsAnOutageThatTheClockAllows`. All four cases end in a false root with a life of 70.

**Cost.** The longest window goes from 757 blocks to 800, and the backlog's limit rises by 43.

**A wrong turn.** The manual was first changed to promise only 70 blocks, which mended nothing. And the simulator's siege does not show it, since its own backings expire too.
