# CL250: A revocation overtook its signer's earlier new key or grant

Status: fixed

- **Found by** a model tester, on 45d645c.
- **Showed:** with the verifier paused, a signer sent an order, `add_key` and `revoke_public_key`. All answered `ok`, and the key then
  spent. A grant likewise outlived `revoke_grants`.
- **Cause:** revocations passed the line as cancels do, but only orders were dropped for it.
- **Fix:** a waiting transaction that gives rights fails, unsent, when a revocation passes it.
- **Cost:** while no verifier answers, revoking one key also fails a waiting addition or grant of another.
- **Tests:** `client.TestRightsThatARevocationOvertakesAreNeverGiven`, and its likes in Python and TypeScript.
- **Not taken:** dropping only the same key's: one operation may name it by number and the other by public key, and only a verifier can
  match those. Making the revocation wait would leave a stolen key working.
- **Second reading:** the code was read, and no fault found. It was not run.
