# CL109: A posted cancel was called not taken

Status: fixed

- **Found by** a model tester, on 80eb7e1.
- **Showed:** Python's and TypeScript's `cancel_everything` saw their cancel posted, and raised `NotTakenError`.
- **Cause:** with no outcome in time they sent another, whose error escaped.
- **Fix:** once the first is posted, that becomes an unknown fate which says that orders may remain.
- **Cost:** none.
- **Tests:** "a cancel that is posted is not called not taken", in both.
