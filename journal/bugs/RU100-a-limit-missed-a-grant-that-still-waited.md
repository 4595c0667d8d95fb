# RU100: A limit missed a grant that still waited

Status: fixed

- **Found by** a model tester, on 80eb7e1.
- **Showed:** with the sequencers down, an owner forced a limit of 100,000 USD in the wrong market, stopped the command, and forced one of 100 USD. That exited with 0, and the key then lost 80,000.
- **Cause:** the command worked out which markets to close from what was posted.
- **Fix:** under edition 3 it sends [`revoke_grants`](../end-states.md) ahead of its grants, unless the key has limits in another asset. Under any edition it then waits for the account's pending changes of that key, reads the key, and sends again until it is within the limits.
- **Cost:** a few more reads, one of them for each key with full rights, and 2 s if no sequencer answers. Without `revoke_grants` the wrong grant stands until the second round lands.
- **Test:** `jobs.TestALimitOrARevocationOutlastsAChangeThatStillWaits`.
