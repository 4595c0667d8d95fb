# CL24: the TypeScript client took a stale verifier's word that a key had no account

Status: fixed

- **Found by** a tester of the clients.
- **Showed:** after a deposit, with one verifier dead and the other cut off, `signer` threw `NoAccountError`, whose advice is to deposit.
- **Cause:** the fix for U11 was made only in Go.
- **Fix:** a stale answer gives a `ConnectError` that says so.
- **Test:** "only a current verifier can say that a key has no account", in `sdk/typescript/test/scripted.test.ts`.
- **Cost:** none.
- **Second reading:** the tester's case, on real processes, gave a `ConnectError` that named the stale verifier's reason, in 2 of 2 tries. With no cut it gave the signer.
