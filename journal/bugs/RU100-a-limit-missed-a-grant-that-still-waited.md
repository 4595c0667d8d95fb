# RU100: A limit missed a grant that still waited

Status: fixed

- **Found by** a model tester, on 80eb7e1.
- **Showed:** with the sequencers down, an owner forced a limit of 100,000 USD in the wrong market, stopped the command, and forced one of 100 USD. That exited with 0, and the key then lost 80,000.
- **Cause:** the command worked out which markets to close from what was posted.
- **Fix:** under edition 3 it sends [`revoke_grants`](../end-states.md) ahead of its grants, unless the key has limits in another asset. Otherwise, or if it is not forced, it first waits for the account's pending changes of that key. Afterwards it waits for them again, reads the key, and exits with 4 unless it is within the limits.
- **Cost:** a few more reads, one of them for each key with full rights, and 2 s if no sequencer answers. Without `revoke_grants` the wrong grant stands until the right one lands, up to 30 blocks later.
- **Test:** `jobs.TestALimitOrARevocationOutlastsAChangeThatStillWaits`.
- **Failed attempt:** the first fix sent again until the key was within its limits. A model tester showed that an earlier command which was still running then undid a later, tighter one (`jobs.TestAnEarlierLimitDoesNotUndoALaterOne`).
