# ER108: Empty machines founded the chain again, and a backup that was unpacked by hand went on with no act

Status: fixed

**How it showed.** A model tester, on 80eb7e1. New machines that started before the restore posted a second payment of the same 900,000 USD. Ones that were started once, and then given the backup with `tar`, gave a lost account's number to a stranger. By reading, `act --lossy` also cut blocks that a later backup had.

**Cause.** Nothing in a home said that its chain had begun, or had been backed up, and nothing in a backup said that it was one.

**Fix.** `configure` and `backup` put a signed header and the backup's last block in each ledger node's home, and the guide runs `configure` after the first start. A node weighs that header like a reader's. `act` wants `--give-up-backup` for an earlier cut. A model tester of the fix found that a backup of a rolled-back ledger lowered both; only a restore does now. A backup holds the mark of a restored home.

**Weighed, and not built.** Refusing to found a chain whose genesis is old. It would stop a chain that was laid out well before its launch, and not one that is lost young.

**Left.** [ER114](ER114-homes-that-predate-the-chain.md).

**Tests.** `operate.TestEmptyMachinesNeitherFoundAChainAgainNorCutItsBackup`, `validator.TestABackupThatIsUnpackedByHandAsksForAnAct`.
