# K5: a liar could hold up a verifier's final state, proofs and payouts for ever

Status: fixed

**How it showed.** In a test that keeps some move being worked out, the final state never advanced, and after a restart was never rebuilt.

**Cause.** That work waited until no move was in progress.

**Fix.** While moves are in progress it takes one batch at a time, and then rests for four times as long as that took.

**Test.** `replay.TestTheFinalStateAdvancesThoughMovesNeverCease`.

**Cost.** Passes through the journal can take a quarter longer, while the final state has batches to cross.

Second reading: the tests that now hold the final state still are as strict as before. Read only.
