# RU951: An approval on its way outlasted its forced revocation

Status: fixed

- **Found by** a second reader of the spending controls. No release had it.
- **Showed:** an approval was held up on its way to the sequencers. `approve --revoke --force` said "you approve nothing". The approval then landed, good for a week, and the plan ran.
- **Cause:** that of [RU106](RU106-an-unseen-addition-outlasts-a-revocation.md). Approvals did expire on their way, but the command did not outwait them.
- **Fix:** it watches as a forced revocation of a key does, and revokes again.
- **Cost:** two minutes. An approval that lands meanwhile can be used until the second revocation is posted, and one that the key gives on purpose meanwhile is revoked too.
- **Rejected,** on paper: a rule that bars the revoked hash. It needs the plan's file, and a hostile operator can run the steps ahead of any revocation anyway.
- **Test:** `jobs.TestAForcedRevocationOutlastsAnApprovalOnItsWay`.
