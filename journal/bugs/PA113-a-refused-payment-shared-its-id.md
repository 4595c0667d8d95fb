# PA113: A refused payment looked paid, since the next one got its id

Status: fixed

- **Found by** a model tester, on 80eb7e1.
- **Showed:** a transfer exited with 4 and was never posted. The next had the same payee and amount, and `tx` of the first id said `ok`.
- **Cause:** an id covers the nonce and the operations, and not the signature, in which Go and TypeScript put their randomness.
- **Fix:** both salt a withdrawal, or a transfer with no reference. Go has one salt for each signer.
- **Cost:** 9 bytes for each such transaction. `IDAt` holds for them only within one signer. Forced transactions have no salt, since commands take an equal one for a repeat.
- **Tests:** `client.TestTheNextEqualPaymentDoesNotGetTheIDOfOneThatWasRefused`, and its like in TypeScript.
