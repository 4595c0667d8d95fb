# CL21: commands believed a lagging verifier that nothing had been paid

Status: fixed

- **Found by** a tester of the clients.
- **Showed:** with the verifiers cut off, `INV-1001` was posted and the command exited with 4. `transfer --reference inv-1001` then paid again, as did `pay` with a second key.
  And after the documented settling, `tx` could exit with 8 for a payment that was made, from a verifier that was under three blocks behind.
- **Cause:** each command is a new client, which has seen no block, and took any verifier's "no".
- **Fix:** `pay` and `transfer --reference` first wait until a verifier has passed the ledger's newest block, and `transfer` also for its own key's accepted transactions. `tx` and `withdrawal` do so before they say "not found".
- **Test:** `jobs.TestALaggingVerifierIsNotBelievedThatNothingWasPaid`. `TestTwoSpellingsThatAreSentAtOnceWithOneKeyFilePayOnce` covers `transfer`'s own key.
- **Cost:** about two blocks for each such command. Referenced transfers with one key file take turns, of about three blocks each. They now need the ledger's nodes, and exit with 1 while it is halted.
- **Second reading:** the tester's cases now pass. But two transfers a second apart both paid, since each let go of the key before it looked. It now keeps the key until its own is accepted.
- **Second reading, of that:** eight transfers at once with one key file, four of them spellings of one reference, paid five times. With one verifier cut off, `tx` found each payment, and each retyping was refused.
  With both cut off, `transfer` and `tx` exited with 1. A dead or paused ledger node did not delay them. `--force` does not wait for the key's accepted transactions: see CL20.
