# ER120: A chain that is restored under edition 1 waits for an upgrade that was decreed for much later

Status: open

**How it showed.** A model tester, on 80eb7e1. Edition 2 was decreed with a week's notice, and the chain restored from a backup of that time. It took no trade until the decree's block, and not just for two windows.

**Cause.** The ledger schedules its own upgrade only if none is pending.

**Why it is open.** That rule is released, and a chain that has been restored so must replay as it ran. A decree for an earlier block replaces the pending one. A fix would need a mark in the act, which readers of the earlier release could not decode.

A mark that they can decode, such as a fixed prefix of the act's nonce, was weighed on paper too. Verifiers of 0.3.0 would then stop at a
state that they cannot reach, with no notice, just when the ledger needs a challenger. That is worse than a wait which one decree ends.

**Test.** `ledger.TestARestoreUnderEdition1WaitsForNoFarUpgrade`, expected to fail.
