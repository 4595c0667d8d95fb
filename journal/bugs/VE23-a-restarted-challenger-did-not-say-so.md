# VE23: a restored ledger waited for ever for a challenger that was there
Status: fixed

**How it showed.** A tester of [OP24](OP24-a-whole-restore-left-roots-undefended.md)'s fix cut the power in a block that sealed a batch, and restored one ledger disk. The ledger never went on. 3 runs of 3.

**Cause.** That fix makes the ledger wait for a challenger at its last block. A verifier said that it was one only after running a block, and these had resumed at the last.

**Fix.** A verifier's status describes its key from the moment that its state is loaded. Heartbeats and braking still wait for a block.

**Test.** `verifier.TestARestartedChallengerSaysThatItIsOneBeforeAnyBlockComes`. With the tester's script the ledger then went on.

**Cost.** None.

Second reading: with the verifiers restarted at a block that sealed a batch, a restored ledger went on, in both runs that were watched long enough.
