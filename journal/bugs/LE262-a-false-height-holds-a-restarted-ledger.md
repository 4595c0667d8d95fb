# LE262: a verifier's false height holds a restarted ledger without limit

Status: fixed

**How it showed.** In a second reading of [OP24](OP24-a-whole-restore-left-roots-undefended.md). Five real nodes were killed and started at once, and their only verifier was a mock that named block 1,000,000. They still stood after 46 s, once. Nodes of 80eb7e1 went on after 4 s.

**Cause.** Each answer from two or more blocks ahead renews the hold, with no proof. The hold followed only a stop of 10 minutes, and now follows any.

**Fix.** A height past the ledger's renews nothing, and neither does one that keeps rising there. It gets the 10 minutes that a stuck verifier gets. A verifier that does have a later block shows its signed header, which already stopped the ledger with no limit.

**Cost.** A verifier that is ahead and shows no header holds the ledger for only 10 minutes. That is one from before 0.3.0, or one that the nodes can call and that cannot call them.

**A limit.** A listed verifier can still feign a replay, by one block every 10 minutes. A slow true one looks the same, and [OP24](OP24-a-whole-restore-left-roots-undefended.md) must wait for that. Any challenger with money at the last block ends the wait.

**Tests.** `validator.TestAVerifierThatNamesFalseHeightsDoesNotHaltARestartedLedgerForGood` failed before. `TestALedgerThatIsRestoredFromOldImagesWaitsForAChallenger` asked that a bare height hold for an hour, which was this bug, and now asks for 6 minutes. `TestAReaderThatOutlivesARollbackStopsTheLedger` has the signed one.

Second reading: read only. The hour that the old test asked for was the bug itself, and the signed header keeps its own test. Five real nodes of mixed releases went on after all were killed.
