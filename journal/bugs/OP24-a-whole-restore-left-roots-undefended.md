# OP24: the guide's whole restore let a false root become final

Status: fixed

**How it showed.** Found by a tester of the operator's tools. After the guide's restore of a chain with 2.25 million transactions, a liar won with no moves
while both verifiers were at block 628 of 1,220. It was paid half of escrow.

**Cause.** The guide emptied every verifier and started the whole ledger, so windows ran while they replayed from block 1.

**Fix.** The guide starts one ledger node, and the others only once `quayside status --replayed` has passed. Validators that have all stopped wait for every one,
so it takes starting all the others to spoil that. In any halt with no challenger at the last block, `status` says to start no more ledger nodes.
The same order now serves after a lost block that a reader holds, and when every verifier has lost its state.

The ledger cannot hold itself back, since it does not know who will challenge. An operator who starts every ledger node regardless is still exposed.

**Failed attempt.** The first text said to install any new machines beforehand. A tester of the fix showed that this started five empty ledger nodes, which founded the chain again and posted a payment that the restore discarded.
The procedure now installs them stopped (`operate.TestAWholeRestoreInstallsNewMachinesAndStartsNone`).

**Test.** `operate.TestARestoredLedgerMakesNoBlockUntilTheVerifiersHaveReplayed` runs the guide's commands. `health.TestAHaltedLedgerIsToWaitForAChallenger` has the other cases.

**Cost.** A restored ledger pays nothing out until the replay ends. Sequencers could accept nothing before then anyway.

Second reading: the guide's commands restored a chain of 1.8 million transactions on real processes, with a liar waiting. The ledger stood for the 31 s of replay, and the liar was out 15 blocks later.
They also restored a backup taken in an upgrade's pause. The failed attempt above was found this way. With the new text, no payment was taken before the restore ended, whether all machines were new or only the ledger's.
