# VE3: `status` missed a false final root, or made one up

Status: fixed

Found by a developer, in a fresh reading of the verifier.

- **Showed:** by reading, and then on made-up surveys. With the ledger halted, it said nothing of a verifier's `diverged` alarm. With that verifier behind, it was a mere warning.
  A verifier that was catching up with no safety left was said to have found a false final root. After a decree changed the window, a sound chain could be called stuck.
- **Cause:** it guessed both alarms from other fields, and from the window in the genesis.
- **Fix:** it goes by the alerts that the verifiers raise, whose words are the same in b792e2f.
- **Tests:** `health.TestAFalseFinalRootIsToldWhateverElseIsWrong` and `TestSafetyIsJudgedByTheWindowInForce`.
- **Cost:** none.

Second reading: on a devnet after a false final root, `status` named it with the ledger up, and again with all five ledger nodes stopped.
A window that a decree had changed was not tried.
