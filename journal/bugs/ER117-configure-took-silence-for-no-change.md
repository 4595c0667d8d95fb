# ER117: `configure` took a silent ledger for one whose validators had not changed

Status: fixed

**How it showed.** A model tester, on 80eb7e1. With the ledger paused for 2 s, it exited with 0 and wrote no `handovers.bin`. `--remove` then retired a sitting validator.

**Cause.** It dropped the errors of its questions.

**Fix.** With no answer it removes no ledger node. It also fails if a chain that has begun does not answer within 5 s, and otherwise says that it has heard nothing.

**Cost.** While the ledger's machines are cut off, it needs `--offline`.

**Test.** `operate.TestConfigureTakesNoSilentLedgerForUnchanged`.
