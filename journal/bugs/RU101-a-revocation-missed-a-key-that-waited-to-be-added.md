# RU101: A revocation missed a key that waited to be added

Status: fixed

- **Found by** a model tester, on 80eb7e1.
- **Showed:** an owner forced in a wrong key with full rights, and ran `key revoke --force`. It said that there was no such key, which then landed and paid out 900,000 USD.
- **Cause:** a key had to have a posted number to be revoked.
- **Fix:** under edition 3 the command sends [`revoke_public_key`](../end-states.md), which follows the addition through the inbox. Under any edition it then waits for pending additions of that key, and revokes whatever entry still works.
- **Cost:** as [RU100](RU100-a-limit-missed-a-grant-that-still-waited.md). A mistyped key now costs a transaction before the command says that the account never had it.
- **Test:** `jobs.TestALimitOrARevocationOutlastsAChangeThatStillWaits`.
