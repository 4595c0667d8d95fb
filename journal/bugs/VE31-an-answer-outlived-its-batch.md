# VE31: a saved split answered for another batch of the same number

Status: fixed

**How it showed.** By reading. Answers were kept through a restart even for batches with no checkpoint. If a restore lost such a batch, and the node's saved header was from before the cut, it kept its data. It would then have split the new batch with the old roots, and lost to a step proof.

**Fix.** Each answer starts with its batch's root. Deleting later answers at a start would need a sync, and would cost every restart its latest answers.

**Tests.** `replay.TestAnswersDoNotServeAnotherBatchOfTheSameNumber`.
