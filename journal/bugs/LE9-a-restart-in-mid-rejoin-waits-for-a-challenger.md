# LE9: a ledger that restarts while one node catches up waits for a challenger
Status: open

**How it showed.** The developer ran the checker's `faults` on three cores for [PC10](PC10-slow-catching-up.md). A validator on an empty disk was still fetching blocks when every node was killed, and only the ledger was started again.
That validator said that it was restored from a backup, and no block came in 45 s with all five up (NODE-1).

**Cause.** It had blocks and had signed nothing since, which is how [OP24's fix](OP24-a-whole-restore-left-roots-undefended.md) knows a backup. That entry gives the wait as a cost.
It ends when a listed challenger stands at the last block, and nothing is lost. By reading, an old disk that has been reminded of a vote does the same.

**Not taken.** A mark on a disk that started empty, which would exempt it. A backup that is unpacked over such a disk would keep the mark, and the ledger would then run while the verifiers replay. That risks a false root to save a wait.

**Test.** `validator.TestALedgerThatRestartsWhileOneNodeCatchesUpNeedsNoChallenger` is expected to fail.
