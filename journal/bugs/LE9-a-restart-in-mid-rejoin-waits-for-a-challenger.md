# LE9: a ledger that restarts while one node catches up waits for a challenger
Status: fixed

**How it showed.** The developer ran the checker's `faults` on three cores for [PC10](PC10-slow-catching-up.md). A validator on an empty disk was still fetching blocks when every node was killed, and only the ledger was started again.
That validator said that it was restored from a backup, and no block came in 45 s with all five up (NODE-1).

**Cause.** It had blocks and had signed nothing since, which is how [OP24's fix](OP24-a-whole-restore-left-roots-undefended.md) knows a backup. That entry gives the wait as a cost.
It ends when a listed challenger stands at the last block, and nothing is lost. By reading, an old disk that has been reminded of a vote does the same.

**Fix.** A node marks itself restored when it starts with blocks and no `consensus/` folder. One that began empty has made that folder before its first block. `quayside act --backup` sets the mark itself.

**Wrong guess.** That any such mark was unsafe, since a backup could be unpacked over a disk that began empty. The command now does the unpacking, and a record of votes for blocks that the disk lacks sets the mark too.
A backup that is put by hand into a home which has run, and has never voted, is still not marked.

**Tests.** `validator.TestALedgerThatRestartsWhileOneNodeCatchesUpNeedsNoChallenger`, `TestBackupsThatWerePutInBesideTheRecordsOfVotesAskForAnAct`.
