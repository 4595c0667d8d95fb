# GM72: an amendment could split validators of two releases

Status: fixed

**How it showed.** In a second reading. Under edition 1 the ledger took a decree with a long window, or a new `inbox_work`. The code of 0.2.0 refuses a block that holds either, so its validators and verifiers would stop there, with batches undecided.

**Cause.** Other new terms waited for edition 2, and these did not. `--window` was refused only where it also raised the outbox.

**Fix.** Both wait for edition 2, or for an act, which no earlier release can pass.

**Test.** `ledger.TestTermsThatEdition1sReleaseRefusesWaitForTheUpgrade`. It does not run the earlier release.
