# FL700: tests raced the sequencers' limits by the wall clock

Status: fixed

- **Found by** CI, where `TestAnswers` got `UNKNOWN` for a whole request.
- **Cause:** in the tests. A leader holds a gap for 1 s, and a request is called unknown after 1.8 s. So a delay of 0.8 s failed them. Others had to fill a gap within that second, or cancel within a hold of 3 s.
- **The product is right.** `UNKNOWN` says only to send again, and an answer is owed within 2 s. Answering a gap's neighbours apart would need partial replies from the leader, which is a new protocol.
- **Fix:** a sequencer measures those limits by a `clock.Clock`, which is the wall clock unless a test stops it. No limit has changed. A test lets just as much time pass as its story needs.
- **Not chosen:** `synctest`, since these clusters have real sockets and files. A clock that skips pauses of the process would still be beaten by one slow sync.
- **Cost:** a few tests of a nil in a request's path. `TestARequestThatIsStuckIsAnsweredUnknown` and `e2e.TestBadInputMovesNoMoney` still meet the deadline and a gap on the wall clock.

| test | now | provoked by | failed before | after |
| --- | --- | --- | --- | --- |
| `TestAnswers` | The gap must be refused after exactly 1 s. | stopping the process for 1 s, every 1 to 2 s | 8 of 8 | 0 of 8 |
| `TestOnlyATrueGapIsRefused` | The slow way takes 999 ms, where it took 400. | the same | 6 of 8 | 0 of 8 |
| `TestOneKeyThroughThreeStreams` | No gap is excused any more. | the same | 2 of 8 | 0 of 8 |
| `TestCancelsGoFirstAfterAnOutage`, and its twin for edition 2 | The stories with a hold act in the grace's last millisecond. | holding the test up for 40 blocks | 2 of 2 | 0 of 2 |
| `TestCancelsGoFirstIfEveryGatewayWasLostBeforeTheSequencersStarted` | The clock moves with the blocks that it idles for. | nothing; found by reading | | |

The first two fail if the wait is 0.5 s, if the deadline is 0.9 s, and if a filled gap releases nothing. A grace three times as long fails the fourth, and a tenth of it fails that twin, as before.
Holding the test up for 4 s provoked nothing, since the busy machine made too few blocks meanwhile to end the hold.

**What remains.** The tests of a hold have 30 blocks from their forced order to their cancel, which is the ledger's limit. They need about eight, and a pause of the process uses up none.
`TestAStoppingNodeAnswersWhatItHasTaken` stays on the wall clock, since a closing port's 2 s would bind it anyway. It passed 8 of 8 under those stops.
Tests that ask once and meet no gap, such as those through a gateway, have the whole 1.8 s.

Second reading: as strict, except that these tests no longer bound an answer's time by the wall clock. With no source the clock returns the very times that were used before. The leader's alarm now makes a timer in each turn in which a gap waits.
The product was broken in these ways, once each:

| fault | what failed |
| --- | --- |
| a gap waits 0.9 s, 2 s or for ever; the deadline is 0.9 s | `TestAnswers`, `TestOnlyATrueGapIsRefused` |
| a gap is refused 0.7 s before its alarm | `TestOnlyATrueGapIsRefused` |
| nothing waits; a filled gap releases nothing | those two, and `TestOneKeyThroughThreeStreams` |
| no deadline | `TestARequestThatIsStuckIsAnsweredUnknown` |
| gateways that were never heard are not missed | the test of SQ200 |
| no hold | that, and the three stories with a hold |
| a tenth of the grace | not `TestCancelsGoFirstAfterAnOutage`, before this fix or after it |

The clock could move before the hold had begun, and the forced order could come before the hold's blocks had passed. A new story waits for both, and in both editions fails with a tenth of the grace. The old stories are unchanged, since there the stale order is the first that comes.
