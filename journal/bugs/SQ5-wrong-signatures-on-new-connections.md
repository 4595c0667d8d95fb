# SQ5: wrong signatures on new connections shut out every new client

Status: partly fixed

**How it showed.** Twenty requests a second of 4,096 wrong signatures, each on a new connection, filled the lane of new connections. `Status` showed nothing.

**Cause.** A request was checked whole before its connection could be blamed, and each wrong signature is checked alone.

**Fix.** That lane checks a request in rounds that double from 16, and refuses the rest once over 8 have failed. `Status` names a full queue for signature checks.

**Test.** `TestANewConnectionsWrongSignaturesAreNotAllChecked` in `intake`.

**Cost.** A new connection's first requests are checked in smaller batches. A client with the wrong key may hear `OVERLOADED` for part of a large request before it hears `BAD_SIGNATURE`.

**Second fix.** Good, spent signatures filled that lane too, if they came faster than a quarter of the cores could check them. Connections cost nothing, so the lane is shared by IP address (in IPv6, a /64).
It serves addresses in turn, and one that holds less than the average feels only that part of the lane's fullness, and of its load on the backlog.
`TestReplaysOnNewConnectionsLeaveRoomForANewUser` floods it from one address and from 100. On real processes, beside 40 senders of replays from another address, a user on new connections was served 5 times of 85 before, and 74 of 74 after.
The lane may now hold 32 MiB, and what other addresses have in it is not all foreseen as backlog.

**What is left.** A new connection from the stranger's own address is still refused, as is any once thousands of addresses hold a request each.
Before a signature is checked, nothing else tells senders apart. `TestReplaysFromANewUsersOwnAddressLeaveItRoom` shows it, as a known bug.

Second reading: found SE12. Sorting out spent numbers would not close what is left, since a key's owner can as well sign numbers that never come due.

Second reading of the second fix: on real processes, beside 24 senders of replays from another address, a user on new connections was accepted 108 times in 6 s, and 31 times before the fix. Neither build refused it. No pressure was left afterwards. The changed tests are as strict.
