# VE5: the `diverged` alarm stopped the refill for good

Status: fixed

Found by a developer, in a fresh reading of the verifier.

- **Showed:** on a devnet after a theft, a node said for ever that history was being refilled, at block 359 of 360. It would also have gone on trusting earlier roots.
- **Cause:** the refill waits until the node is ready and safe, which a node with that alarm never is.
- **Fix:** such a node's refill waits only while it is behind, or a duel is on.
- **Test:** `verifier.TestTheAlarmDoesNotEndTheRefill`.
- **Cost:** none.

Second reading: on a devnet after a false final root, a watcher that started from a snapshot raised the alarm during its refill, and still made its history whole, in 8 runs of 8. Six of them included a kill.
The fix was not undone.
