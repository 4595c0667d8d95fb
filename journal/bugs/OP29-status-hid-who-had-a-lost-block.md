# OP29: `status` hid that a verifier had read a lost block
Status: fixed

**How it showed.** A tester of the operator's tools lost four disks of five after a block was served, and restarted the readers. `status` showed none above the ledger, so the manual led to making another block
as if nobody had the first. 3 runs of 3. No wrong answer followed in those runs.

**Cause.** A verifier that restarts stands at the last block that it can fetch again. Only its history goes further, and `status` did not look there.

**Fix.** In such a halt, `status` names each verifier whose history has a later block than any ledger node.

**Test.** `health.TestDiagnosisNamesTheFirstCause`, "one that a verifier had before it restarted".

**Cost.** None. A sequencer that has restarted, or a verifier that has lost power, may keep no trace of the block, which is why the ledger does not decide this by itself.

Second reading: on the script that showed it, `status` names the restarted verifier whose history has the lost block, and names none when nobody has it.
