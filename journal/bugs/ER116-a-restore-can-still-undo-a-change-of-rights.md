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
| every verifier was restarted after the loss | A model tester showed it. Each goes back to its last checkpoint, about a batch. `act` now names the forgotten blocks. Saving the keys that each block ends is still to try. |
| more than 16,384 keys | The act must fit in a block. |

**Tests.** `operate.TestARestoreRevivesNoKeyThatAVerifierSawRevoked`. `ledger.TestARestoreUnderEdition2CanRevokeAKeyAgain` is expected to fail.

Second reading: restarted verifiers had no test. `act.TestARestoreNamesTheBlocksThatARestartedVerifierHasForgotten` covers the warning, which does not stop an act.
`verifier.TestARestartedVerifierTellsOfTheRevocationsOfItsLastBatch` is expected to fail.
