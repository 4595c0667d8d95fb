# SQ12: one client with no key filled the room for `NextSequence`

Status: fixed

**How it showed.** Beside one client's questions about 4,096 keys each, over half of the others' calls failed.

**Cause.** All questions shared 4 MiB.

**Fix.** A connection has a quarter of that, and questions about up to 16 keys have as much room again.

**Test.** `TestQuestionsLeaveRoomForOtherClients` in `intake`.

**Cost.** One connection can have only two of the largest questions open at once.
