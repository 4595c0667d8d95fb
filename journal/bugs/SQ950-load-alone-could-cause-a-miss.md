# SQ950: load alone could cause a miss, and receipts gave outcomes while one was likely
Status: fixed

**How it showed.** By a second reading of [the clock](../clock.md), and then on real Raft with a ledger that was stepped by hand. Each miss did reset the feed. No ledger rule had to change.

| fault | fix | test, in `leader` |
| --- | --- | --- |
| The lead was counted from the leader's last block. A node that runs one block for long gets no later one, so strangers' traffic could make chunks late. | count it from the ledger's tip | `TestALeaderThatIsBehindTheLedgerMakesNoMiss` |
| After a miss, the rebuilt preview guessed that the next block took all late chunks, and gave outcomes on that guess. | none behind a late chunk | `TestNoReceiptBehindALateChunkIsWrong` |
| Outcomes were given in the last two blocks before a dispute stops the ledger. | none unless the ledger is open through the clock | `TestNoReceiptIsWrongThatTheLedgersLimitCouldStrand` |
| By reading: likewise before a pause, after a stop, or when the lead was cut short. | the same | `TestALeaderIsUnsureOfBlocksThatItsLeadCannotCover` |
| A four-block switch tripped behind one block of backlog at the safe limit. | that block takes the spare one of the lead | `TestAFourBlockSwitchHoldsBehindABlockOfBacklog` |

**The cost.** A burst of a whole block, just after the next is made, now leaves no block to spare for a censoring proposer. Behind two blocks of backlog a four-block switch still trips,
if its height is a block older than the leader's.

**What held.** Running the clock on expires no forced transaction and ends no reopening before a forced cancel. It brings a paying key's next day, and the end of a reference's 90 days,
at most 9 blocks early. Those are by reading. Sweeps that run out of gas stop where they were foreseen to, late chunks starve no payment or cancel, and a batch whose first frames are in mid-block is mended.
