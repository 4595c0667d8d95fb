# OP6: after a rotation the documented restore could not post, and `status` said that it worked

Status: fixed

- **Showed:** the restored ledger named the old posting key, which the guide had overwritten everywhere. Transfers were accepted and never posted, and `status` exited with 6. It is also U14.
- **Cause:** a sequencer without the key still counts as ready, and the guide kept no old key.
- **Fix:** `status` exits with 7, and names the key, when no sequencer that is up has it. The guide keeps each retired key in `cluster/`, and its restore replaces the key again.
- **Test:** `health.TestDiagnosisNamesTheFirstCause`, and `operate.TestARestoreFromBeforeTwoRotationsPostsAgain`, which runs the guide's own shell blocks.
- **Not changed:** such sequencers still accept for a moment. What they accept is posted once the key is right.
