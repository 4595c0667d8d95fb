# DF12: batches after a false root were still called final

Status: fixed

**How it showed.** A node started from a snapshot, and saw batch 3 become final. Its refill then found that batch 1's root was false. `ListBatches` and `GetDispute` went on calling batch 3 final.

**Cause.** History stores a batch's story with the state that it had when it was decided.

**Fix.** Both reads lower a stored `final` to `claimed`, from the first false batch on.

**Test.** `verifier.TestStoriesThatWereStoredBeforeTheAlarmNoLongerSayFinal`.

**Cost.** None.

Second reading, on a devnet with each node a process: a build with no alarm served a snapshot, and stored batch 3 as final. The real build then started on that home, found the false root, and listed batch 3 as `claimed`.
That run found [VE5](VE5-the-alarm-ended-the-refill.md), and reading found [VE4](VE4-a-valid-root-shown-as-false.md). The fix was not undone.
