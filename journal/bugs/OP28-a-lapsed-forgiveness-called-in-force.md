# OP28: `decree send` called a lapsed forgiveness in force, and advised undoing other changes
Status: fixed

**How it showed.** Found by a tester of the operator's tools. A lapsed `decree forgive` was "in force already", with exit code 0, and the debt stayed.
While another change of the game was pending, a late cancel, or a return that had been paid, was met with "draft it again". That would have cancelled or replaced the other change, and returned the money twice.
And `decree caps` replaced a pending `decree game` without a word.

**Cause.** As in [OP23](OP23-decree-send-misjudged-a-return-of-a-reserve.md), the command guessed from the state. Any debt of up to two windows of braking counted as forgiven, since the stake might have braked again.

**Fix.** A forgiveness is in force if this run saw it in a block, or the stake owes nothing. Otherwise the command says that the ledger does not record it, and gives the debt.
It advises no new draft while another change is pending. A draft says which pending change it replaces.

**Test.** `govern.TestALapsedForgivenessIsNotCalledInForce`, `govern.TestADecreeThatIsSentAgainAfterItsSwitchDoesNotAdviseUndoingAnotherChange` and `cli.TestADraftNamesThePendingChangeThatItReplaces`.

**Cost.** Sending a forgiveness again exits with 1 once the stake has braked again, though it did take effect.

Second reading: on the scripts that showed it, a lapsed forgiveness exits with 1 and gives the debt, and no new draft is advised beside another pending change. A draft of caps names the change that it replaces.
