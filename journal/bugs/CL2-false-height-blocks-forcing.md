# CL2: one false height from a sequencer kept a Go client from forcing

Status: fixed

**How it showed.** By reading, and then with a stand-in. After a receipt that named a block far ahead, `Force` and every other ledger call of that client waited for that block.

**Cause.** The client kept one highest block, which every read had to reach, and the sequencers' word raised it.

**Fix.** Their word is kept apart. Forcing, ledger payments and outcomes do not wait for it.

**Test.** `e2e.TestASequencersFalseHeightCannotKeepAClientFromForcing`.

**Cost.** None. Other reads, in TypeScript too, still wait for the block that a sequencer named, since they promise to include what was posted, and a lie looks like a verifier that is behind. A new client reads again.
