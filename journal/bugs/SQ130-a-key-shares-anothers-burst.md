# SQ130: a key that shares a counter is refused for another's burst

Status: open

- **Found by:** CI.
- **Showed:** `TestOrdersThatOnlyLookAtABookLeaveRoomForAModestUser` once saw its modest user refused.
- **Cause:** By reading: keys share 16,384 counters by a random hash, so 1,024 busy keys cover about 6% of all others. Keys in one run of 16,384 numbers now never share, which covers that test and small chains, and not large ones.
- **Test:** `leader.TestAKeyIsNotRefusedForAnothersBurst`, which is expected to fail.
