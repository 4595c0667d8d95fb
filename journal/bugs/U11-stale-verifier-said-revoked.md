# U11: a working key was called absent or revoked

Status: fixed

- **Showed:** with only a stale verifier up, `key revoke` of a recent key exited with 8, and the key still paid.
- **Cause:** the search for a key ignored the answer's freshness.
- **Fix:** `Client.FindKey` takes "none" only from a current verifier, waits for one, and otherwise says that it cannot tell. Since a current one may be three blocks behind, `key revoke` also waits two blocks past the ledger's before it says so.
- **Test:** `client.TestAStaleVerifierCannotSayThatAKeyIsGone`.
- **Cost:** while the ledger is halted, a command with an unknown key waits out its timeout.
- **Second reading:** read the search, and revoked a key twice; no fault found.
