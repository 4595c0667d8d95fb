# READ-8: a book feed that was behind showed ended orders

Status: fixed, within a stated limit

- **Showed:** the checker's book differed from the model's after a resume, and whenever history was a block behind the head.
- **Cause:** history has levels as they are stored. Only the head's state tells which orders have ended.
- **Fix:** the feed gathers changes until history reaches a head whose ended orders it has. Heartbeats meanwhile repeat its last position.
- **Limit:** past 50,000 changed levels it sends what it has, so that a message fits.
- **Not taken:** finding ended orders at every block, for history to record. It would be exact at any position, but an attacker can make that search slow, and replay would wait for it.
- **Test:** `verifier.TestABookFeedNamesOnlyPositionsWhoseEndedOrdersItKnows`, and the checker's `faults`, which CI runs.
