# RU103: A cancel or a revocation that did nothing exited with 0

Status: fixed

- **Found by** a model tester, on 80eb7e1.
- **Showed:** with no verifier, `order cancel` and `key revoke` of mistyped numbers exited with 0. The order rested, and the key spent.
- **Cause:** "posted, outcome unknown" was reported as a success.
- **Fix:** it exits with 4. The transaction is sent as before.
- **Cost:** a script gets 4 for one that worked, too. Even a `cancel-all` can fail, if its key is revoked.
- **Test:** `jobs.TestCancelsAndRevocationsNeedNoVerifier` and `TestForcedCancelsAndRevocationsNeedOnlyTheLedger`.
