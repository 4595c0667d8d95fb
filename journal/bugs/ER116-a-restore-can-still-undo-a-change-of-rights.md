# ER116: A restore can still undo a change of rights

Status: partly fixed

**How it showed.** By reading, while fixing [ER113](ER113-a-restore-revived-revoked-keys.md). On real processes, a limit that was lowered after the backup was back after the restore.

**Cause.** The state noted no date for a grant.

**Fix.** From edition 3 it notes the day. The act lists each key whose grants changed on the cut's day or later, and the rules end them. Carrying the new limits would let a false verifier raise them.

**Cost.** Those keys cannot trade until their owners set limits again, even if the change was a rise, or came just before the cut.

| what is left | why |
| --- | --- |
| edition 2 | Its rules are released, and date no revocation. Holding the chain until it is upgraded would stop trade for two windows, and was not built. |
| no listed verifier answers | Nothing knows of the change. Taking only revocations for a while after a restore is still to try. |
| all of an account's full keys were replaced | Revoking the old ones locks the money in for good, and adding the new one on a verifier's word lets that verifier steal. Carrying the signed transaction is still to try. |
| more than 16,384 keys | The act must fit in a block. |

**Weighed on paper: refuse an act that no listed verifier has informed.** `act` cannot tell a verifier that its owner forgot to start from one whose disk is lost. The guide's restore of a whole cluster has none,
so every released script for it would stop, in the worst hour, and its owner would learn to pass the flag that overrides this. The other three rows need new rules.

**Losing less.** With [an archive off the ledger's disks](ER420-a-restore-ends-a-key-without-its-successor.md), all four rows apply only to the last seconds before the loss.

**Tests.** `operate.TestARestoreRevivesNoKeyThatAVerifierSawRevoked`. `ledger.TestARestoreUnderEdition2CanRevokeAKeyAgain` is expected to fail.

**Restarted verifiers.** A model tester showed that each went back to its last checkpoint, and forgot about a batch. Now a block's journals show which keys it touched, and those that it ended are saved at once in a small file,
with the officers and the posting key. Keepers are chosen when it is asked. The write is apart from replay, so a crash can still lose the last moment's, as it can any block that was not yet run. `act` names the blocks in doubt.
The tests are `verifier.TestARestartedVerifierTellsOfTheRevocationsOfItsLastBatch` and `act.TestARestoreNamesTheBlocksThatARestartedVerifierMayNotHaveRun`.
