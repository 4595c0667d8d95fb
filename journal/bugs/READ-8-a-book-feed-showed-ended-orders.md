# READ-8: a book feed that was behind showed ended orders

Status: fixed

- **Showed:** the checker's book differed from the model's after a resume, and whenever history was a block behind the head.
- **Cause:** history has levels as they are stored. Only the head's state tells which orders have ended.
- **Fix:** the feed gathers changes until history reaches a head whose ended orders it has. Heartbeats meanwhile repeat its last position.
- **What that first fix left:** past 50,000 changed levels it sent what it had, ended orders and all. `WatchOrders` told of them only if a step happened to stop at the head.
  And a count of transactions does not name a book, since orders end in empty blocks, so a verifier that was behind the reader's `GetBook` brought some back.
- **Second fix:** both feeds sight a head and gather up to exactly there. A request names its reader's block. A book with too many changes is sent whole, with `reset`, or its feed ends.
  An order feed that must send early sets `catching_up`.
- **Not taken:** finding ended orders at every block, for history to record. It would be exact at any position, but an attacker can make that search slow, and replay would wait for it.
- **Test:** `TestABookFeedWithTooManyChangesResetsOrEnds`, `TestABookFeedNeverTakesItsReaderToAnEarlierBlock` and `TestAnOrderFeedThatIsBehindSaysSoUntilItHasToldOfEndedOrders` in `verifier`, and the checker's `faults`.
