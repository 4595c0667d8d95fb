# K13: a healthy cluster raised alerts

Status: fixed

- **Showed:** a clock that stepped an hour forward raised `low_safety` for a second. With 33 challengers, the lowest raised `low_cover` for good.
- **Cause:** a verifier takes a gap between its two clocks for time asleep, and counted that as blocks that it had missed. Only the ranked game has a cover.
- **Fix:** the gap counts only once the node has also waited three blocks in vain, so a step raises none of the alert rules. The open game has no `low_cover`; on a ranked chain the alert is true.
- **Test:** `verifier.TestAStepOfTheClockHidesNoBlocks`.
- **Cost:** a machine that wakes cut off from the ledger understates its lag for three blocks.
- **Kept:** after a step, answers are still marked stale until the next block, and `status` shows that. The node cannot tell a step from a paused virtual machine, and a false "current" would be worse.
- **Second reading:** ran 34 challengers in the open game. `status` said healthy once they had backed a root, and none logged an alert.
- **Then:** that cost broke READ-4. The clocks cannot tell a step from a sleep, but the ledger can. So the first look at the lag after a gap calls its roll, and counts the gap if that fails. It waits for half a second at most, once. A step now also ends the stale mark sooner.
- **Test:** `replica.TestAMachineThatWakesCutOffCountsTheBlocksThatItSleptThrough`. No machine was put to sleep.
