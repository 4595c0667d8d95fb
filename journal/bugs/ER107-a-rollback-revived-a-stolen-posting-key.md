# ER107: A rollback gave posting back to a stolen key

Status: fixed

**How it showed.** A model tester, on 80eb7e1. The ledger went back past a decree that replaced the posting key. The guide's `give_up` signed an act that named the old key, so no payment was posted, and the thief could rotate it.

**Cause.** An act kept the cut's key unless told otherwise. [OP6](OP6-restore-after-a-rotation.md) was fixed in the guide's restore alone.

**Fix.** `act` asks the listed verifiers for the posting key at their last block, and refuses another unless its owner names one. The guide names it for a rollback too. The verifier's key is never taken by itself, since it comes with no proof.

**Cost.** A listed verifier that is silent holds each signer up for 15 s.

**Test.** `act.TestARollbackBringsBackNoPostingKeyThatWasReplaced`.
