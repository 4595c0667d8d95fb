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

**What was left.** A new connection from the stranger's own address was still refused, as was any once thousands of addresses hold a request each.
Before a signature is checked, nothing else tells senders apart. `TestReplaysFromANewUsersOwnAddressLeaveItRoom` showed it.

Second reading: found SE12. Sorting out spent numbers would not close what is left, since a key's owner can as well sign numbers that never come due.

Second reading of the second fix: on real processes, beside 24 senders of replays from another address, a user on new connections was accepted 108 times in 6 s, and 31 times before the fix. Neither build refused it. No pressure was left afterwards. The changed tests are as strict.

**Third fix.** The client tells itself apart. A request may carry a pass from the key of its first transaction, and the Go and TypeScript clients send one. When the lane of new connections is a quarter full,
such a request goes to a lane of its own, which is shared out by key. A key costs a fee, and a connection does not. The test now shows a pass, and also floods from 65,536 addresses.

- A pass is checked only when it would help, and once for a key. A wrong one costs a signature check, at most once a request.
- It names no host, since a proxy may change that. So its thief can get the key blamed, and the user is then as badly off as with none.
- Sharing by account was not chosen. It needs another lookup, and an account costs about what a key does.
- A request with no pass is treated as before: nothing else can tell it from the stranger's.

Second reading of the third fix: with a pass, the test asks more than before, since the user must be accepted. Its old case, with no pass, still fails.
It is kept as `TestReplaysFromItsOwnAddressLeaveRoomForANewUserWithNoPass`.

**An idea that was not built.** A first transaction with a good signature and an unspent nonce says what a pass says, for the same one check. It would close K11 too.
But gateways know no nonces. And a sequencer that lags would take replays of the last block for such proofs, so they would need a fifth lane, or they could fill that of the passes.
