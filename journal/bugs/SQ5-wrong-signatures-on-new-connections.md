# SQ5: wrong signatures on new connections shut out every new client

Status: partly fixed

**How it showed.** Twenty requests a second of 4,096 wrong signatures, each on a new connection, filled the lane of new connections. `Status` showed nothing.

**Cause.** A request was checked whole before its connection could be blamed, and each wrong signature is checked alone.

**Fix.** That lane checks a request in rounds that double from 16, and refuses the rest once over 8 have failed. `Status` names a full queue for signature checks.

**Test.** `TestANewConnectionsWrongSignaturesAreNotAllChecked` in `intake`.

**Cost.** A new connection's first requests are checked in smaller batches. A client with the wrong key may hear `OVERLOADED` for part of a large request before it hears `BAD_SIGNATURE`.

**What is left.** A stranger who sends good, spent signatures faster than a quarter of the cores can check them still fills that lane.
`TestReplaysOnNewConnectionsLeaveRoomForANewUser` shows it, as a known bug.

Second reading: found SE12. Sorting out spent numbers would not close what is left, since a key's owner can as well sign numbers that never come due. It needs a queue that is fair by connection, which was not tried.
