# CL254: Revoking all other keys waited behind an order

Status: fixed

- **Found by** a model tester, by reading. It was shown on scripted nodes.
- **Showed:** while no verifier answered, `revoke_other_keys` stayed in line until its time ran out.
- **Cause:** it and `keep_key` were not among what may pass the line.
- **Fix:** they pass, under CL250's rule. A transaction that may add a key still waits, since it needs a verifier for its expiry.
- **Cost:** if it revokes its own signer, the transactions that it passes fail.
- **Tests:** those of CL250.
- **Second reading:** the code was read, and no fault found. It was not run.
