# Flake o: a pause cost a leader in tests that assumed one throughout

Status: fixed

We paused each test's process every second or so. Pauses were 0.3 to 1.1 s for the gateway's package, and 0.15 to 0.5 s for the sequencer's. The product's answers were right, and no assertion has changed.

| test | cause | fix |
| --- | --- | --- |
| `TestCancelsGoFirstAfterAnOutage` | It ended the halt at any problem that named the ledger, as a new leader's does. | It waits for the halt's own words. |
| | Each new leader holds afresh, so a hold outlasted the test's later order. | The stories with a hold use a steady cluster. |
| | A last block from before the halt began the hold of 3 s, while the ledger still waited 2 s for its readers. | The sequencers reach the ledger only once it has started. |
| `TestStrangersChunk`, `TestAGatewayLearnsNewKeysAndIsNeverBehindOnRevocations` | A new leader calls a posted transaction `USED`, with no ticket. | a steady cluster |
| `TestAGatewayAnswersAsASequencerDoes`, `TestAStoppingNodeAnswersWhatItHasTaken` | An election ended a feed, or came as the node stopped. The first needed the longer pauses. | a steady cluster |
| `TestACrowdThatIgnoresAdviceReconnectsSlowlyWhileTheLedgerIsAway` | After a second with no report the gateway hung up on its leader, so refusals became unknown. | The test's gateway believes a report for longer. It failed in 7 of 31 paused runs before, and 1 of 60 after. |

Side by side under the same pauses, the first test failed in 12 of 12 runs before, and in none of 12 after. With about 12 runnable threads a core it still fails.

**What remains.** The crowd needs its answers within 1.8 s by the wall clock. The sequencer's tests that raced such a limit now stop the clock: see [FL700](FL700-tests-raced-the-sequencers-limits.md).
