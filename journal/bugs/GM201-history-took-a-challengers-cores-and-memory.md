# GM201: history took a challenger's cores and memory

Status: fixed, but no such challenger has yet passed the drill

**How it showed.** A challenger with history [failed the drill](../million.md#the-runs) on memory, and used 89 blocks of its clock in the mob, against 76. The drill then dropped history, but `watch --key` kept it. A model reader of the journal noticed.

**Cause.** History gave way only to a slow disk. It still noted and encoded every block while moves were late, and kept its buffers. A refill took another copy of the state without asking whether a duel would still fit.

**Fix.** A challenger notes nothing of a heavy block while a move is late, while it is behind in a duel, or while memory is short, and lets go of its buffers. A refill starts only if a duel would still fit, and ends if that changes.
The drill's challenger keeps history again.

| option | why not |
| --- | --- |
| `watch --key` keeps no history | its explorer, its verdicts and the commands that use its folder all read it, and released homes do both too |
| `watch --key` runs two processes | twice the state and the replay, on one machine |
| leave out every block in a duel | one bond would then make a gap in an ordinary chain's history |

**Tests.** `verifier.TestAChallengerRecordsNoHeavyBlockWhileAMoveIsLate` and `TestHistoryLeavesAChallengerTheMemoryOfADuel`. Both failed before.

**Cost.** Reads that need the gap are refused until it is refilled, which needs a lender or an unpruned ledger node. A challenger with no memory for a second state never refills, nor checks the roots before its snapshot, and its status says so.
Light blocks are always recorded, so history can still take about a fifth of what it took at the default caps: see [GM766](GM766-tidewells-load-counted-as-heavy.md).

**The drill,** once, with seed 7 and a sixth of the default caps, state, liars and cores, and with `--more-mobs 3`. Builds shared its two cores for much of the run.
It beat all 876 liars, used 78 of the 106 blocks of clock, and fell 95 behind at most. **It failed on memory:** 8.5 GB with the largest state, against a limit of 8 that was only a guess for that size.
It had left 135 blocks out of history by about block 255. There was no run with `--no-reads`, or without the fix, so history's part in that is not known.

**Mobs in a row.** In the four mobs replay fell 19, 34, 49 and 60 behind, and the fullest clock stayed at 20 to 23. The money in use buys 16 mobs, which at that rate would come to about 220 of the window's 300. That was not run.

**Second reading.** By reading only: a block that is left out is lost to that node for good if every ledger node has pruned it and no lender has it.

**The drill at the default caps,** on 06d9b4d with seed 2466117863, 12 cores and `--disk-gb 30`: **failed.** It removed all 402 false roots and beat 1,616 liars, and memory passed, at 29.0 GB and 34.1 with the largest state.
The mob used 79 blocks of clock with censors, and the liars who came apart 70. The crowd used 136, where 106 are allowed and 159 lose. Replay ended 135 behind, and its state took about 30 blocks to load after the second kill.
Builds and tests filled the machine's other 16 cores. The host withheld 6% of the processor time up to the crowd, and about half when it was sampled near the end.
Replay had begun to lose ground at block 210, though. No control ran, so the host, history and this release's other changes are all still suspects.
An earlier run, under a third withheld, was stopped at block 237, 89 behind and over its clock.
