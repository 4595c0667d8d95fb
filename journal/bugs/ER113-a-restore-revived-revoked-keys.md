# ER113: A restore revived revoked keys, and a replaced admin and issuer

Status: fixed

**How it showed.** Two model testers, on 80eb7e1. A key that was revoked after the last backup spent 999,000 USD after the restore. A replaced admin closed a market, and a replaced issuer made a million units. Each time a verifier that had seen the change was still running.

**Cause.** An act carried only the validators and the posting key.

**Fix.** From edition 3, `act` asks the listed verifiers, and the act lists the keys and offices. Each signer compares that with its own verifiers' word. The ledger vacates the offices at once, and has the rules revoke the keys before anything else runs.

**Why it only takes away.** A verifier's word has no proof. If an act could add a key or name an admin, one false verifier could steal. As it is, a false one can end keys and offices, but every account keeps one of its full keys.

**Weighed, and not built.** Sequencers could refuse those keys, which needs no rule, but the inbox would not. The signed revocations could be carried over, which needs no trust, but many are signed by keys that the lost blocks added, and only history has them.

**Cost.** The listed verifiers are trusted that far. A reader of an earlier release cannot decode such an act; it cannot follow edition 3 either. With the longest list, data waits for 8 blocks. Each signer waits up to 3 s for the verifiers.

**Left.** [ER116](ER116-a-restore-can-still-undo-a-change-of-rights.md).

**Tests.** `operate.TestARestoreRevivesNoKeyThatAVerifierSawRevoked`, `ledger.TestNothingGoesAheadOfARestoresRevocations`, `TestARestoreGivesNoOfficeBackToAKeyThatWasReplaced`, `machine.TestTheLedgerRevokesAKeyAgainOnlyIfItsOwnerKeepsAnother`.
