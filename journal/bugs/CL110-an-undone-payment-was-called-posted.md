# CL110: An undone payment was still called posted

Status: fixed

- **Found by** a model tester, on 80eb7e1.
- **Showed:** after a client had reported a restore, `posted()` succeeded for a payment that it undid. A provisional feed ran on across one.
- **Cause:** the client did not remember the restore, and that feed did not hold it to a history.
- **Fix:** once a verifier has told of a restore, every wait for a transaction fails with it. The feed keeps its signing id.
- **Cost:** none.
- **Tests:** `client.TestAfterARestoreNothingIsCalledPosted`, and its likes in Python and TypeScript.
