# GM766: Tidewell's own load counted as heavy, so a dispute made gaps in history

Status: fixed

**How it showed.** In the 20-minute run at 40,000 a second, with kills and 200 false roots, the only verifier left blocks out of its history after each restart in the dispute.
Its feed waited a minute or more for the refill, and the load stopped at its limit of open requests. We ended that run after 9 minutes. The host withheld about 45% of the processor time.

**Cause.** [GM201](GM201-history-took-a-challengers-cores-and-memory.md) always records a block with a burden of up to 800,000, and said that 40,000 a second do not reach that. Nobody had measured it.
They come to 830,000, and the block after a pause is several times that.

**Fix.** The limit is 1.2 million. A larger block gives way to a duel only if the moving average of blocks is over the limit too. It still gives way if memory is short.

**Not taken.** An allowance that light blocks save up. Under full blocks it would record one in five, and the challenger has nothing to spare then.

**Cost.** History can take a fifth of its full cost in a duel, where it took a seventh, and the first full blocks after a light load are recorded.

**Test.** `reads.TestTidewellsLoadIsLightThroughAPauseAndFullBlocksSoonAreNot`, and the run itself.

Second reading: by reading, nothing found. The first block after a start sets the average alone, so if that one is large, it can be left out in a duel.
