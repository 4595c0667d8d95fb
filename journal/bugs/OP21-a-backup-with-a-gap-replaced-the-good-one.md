# OP21: a backup with a gap replaced the only good one

Status: fixed

**How it showed.** Found by a tester of the operator's tools. An unpruned ledger node was replaced while the other unpruned one was away for 7 s. `status` was healthy,
and the guide's backup replaced `ledger.tar` with 330 of 1,052 blocks. After a whole restore from it, no sequencer or verifier could compute a state.

**Cause.** A slow stretch makes a node leap to a pruned peer's checkpoint, and fill the gap later. Its status was that of a node which prunes on purpose.
The backup checked only that the copy had succeeded.

**Fix.** The backup counts the blocks in the new archive. It keeps the old one unless they run from block 1 without a hole, and are at least as many.
That also covers a node that prunes, did so once, or is still catching up. `GetStatus` has a new field, `gap`, and `quayside status` is degraded while a peer can fill one.
A gap that no node can fill is a warning alone, since every procedure waits for a healthy status.

**Test.** `operate.TestABackupThatLacksBlocksKeepsTheLastOne`, `health.TestDiagnosisNamesTheFirstCause` and `validator.TestANodeThatKeepsEveryBlockKeepsThemThroughAnOutageAndFetchesTheRest`.

**Cost.** A backup lists two archives, and replacing a machine waits for its whole history. An operator's own copy of the old commands has no check.

Second reading: on real processes, the guide's backup refused a node that was filling a gap, one that pruned, and one with a gap that no peer could fill. Each time it kept the old archive.
`status` exited with 6 for the first, and warned and exited with 0 for the last. A home begun by release b792e2f passed. The changed tests are as strict as before.
