# DF12: batches after a false root were still called final

Status: fixed

**How it showed.** A node started from a snapshot, and saw batch 3 become final. Its refill then found that batch 1's root was false. `ListBatches` and `GetDispute` went on calling batch 3 final.

**Cause.** History stores a batch's story with the state that it had when it was decided.

**Fix.** Both reads lower a stored `final` to `claimed`, from the first false batch on.

**Test.** `verifier.TestStoriesThatWereStoredBeforeTheAlarmNoLongerSayFinal`.

**Cost.** None.
