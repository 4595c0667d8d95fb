# LG1: one validator took every turn, and a false root became final
Status: fixed

**How it showed.** A faulty validator sent each proposer one byte of junk as a block part, just before its turn. The proposer held back its own block until the round was over. The faulty one proposed 18 of 18 blocks, and left out the honest backing.

**Cause.** The relay waits before it passes on others' parts. It began that wait on any part, unchecked, in the round that the sender named, and applied it to the node's own proposal.

**Fix.** Only a part that the gate has checked against the wanted block starts the wait. It counts for the round that consensus is in, and never for one that this node proposes.

**Tests.** `TestJunkDoesNotMakeAProposerHoldBackItsBlock`, `TestATruePartUnderALaterRoundDoesNotEither`.

**Cost.** None beyond [the gate's](LG2-two-blocks-with-one-hash.md).

Second reading: the first case was run to its end, with 2 s blocks and a window of 20. Before the fix, the faulty validator proposed 18 of 18 blocks and the false root became final. Now the backing lands in the next block, and all 24 blocks take round 0. `validator.TestACensorThatSendsJunkCannotKeepTheHonestBackingOut` keeps the case.
