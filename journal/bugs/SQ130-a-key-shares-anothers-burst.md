# SQ130: a key that shared a counter was refused for another's burst

Status: fixed

- **Found by:** CI.
- **Showed:** `TestOrdersThatOnlyLookAtABookLeaveRoomForAModestUser` once saw its modest user refused.
- **Cause:** Keys shared 16,384 counters by a random hash, so 1,024 busy keys covered about 6% of all others. A first fix covered only chains with fewer keys than that.
- **Fix:** Each key has its own counter, which fades when it is next used.
- **Cost:** 12 bytes of the leader's memory for each key: 36 MB for 3 million. [SQ113](SQ113-an-order-that-expired-starved-a-cancel-all.md) has the time.
- **Test:** `leader.TestAKeyIsNotRefusedForAnothersBurst`.
- **Second reading:** the changed test is stricter, and only a key in the key table gets a counter. It was not run under load.
