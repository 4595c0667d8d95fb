# SQ116: For some seconds after a quick restore, a lost payment is still called posted

Status: open

**Found by** a model tester, on 80eb7e1.

**How it showed.** A sequencer ran through a lossy restore that took seconds, and answered `POSTED` to a lost payment's bytes for 3.0 and
3.6 s after the ledger was back.

**Cause.** It asks whether the ledger still has its last block only once none has come for two block times. That is what OP30's fix left.

**Fix.** None yet. Asking sooner only narrows it. To close it, each repeated `POSTED` and each mark would have to wait for a roll call of
the ledger nodes, through gateways too.

**Test.** `posted.TestAHeadThatHasJustComeIsOrphanedByARestore` is expected to fail.
