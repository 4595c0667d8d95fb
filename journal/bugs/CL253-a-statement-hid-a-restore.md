# CL253: A statement that was resumed across a restore gave a generic error

Status: fixed

- **Found by** a model tester, on 45d645c.
- **Showed:** Python raised `NodeError`, and TypeScript `ConnectError`. Go was right.
- **Cause:** only their feeds translated the verifier's refusal.
- **Fix:** statements raise `RestoredError` too.
- **Cost:** none.
- **Tests:** `test_a_statement_that_is_resumed_across_a_restore_says_so`, and its like in TypeScript.
- **Second reading:** the code was read, and no fault found. It was not run.
