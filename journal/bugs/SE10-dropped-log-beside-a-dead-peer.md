# SE10: a sequencer that dropped its log waited for a dead peer

Status: fixed

**How it showed.** B dies, A and C pledge, C dies, and B comes back on a backup from before a wipe. Two of three were up, and there was no leader.
A log of the earlier release, on a node that was down while the others were upgraded, is dropped in the same way.

**Cause.** The fixes of SQ10 and SQ2 met. B starts on C's pledge, and ends it on the ledger. It then finds its log to be stray, and starts again with no pledge to stand on.

**Fix.** Before it speaks Raft, B leaves a pledge of its own with A, which holds the bounds that it has just learned.

**Test.** `TestADiskFromBeforeAWipeRejoinsWhileAPeerIsDead`.

**Cost.** One more report at such a start. If B dies between the rotation and that report, it still waits for C, and `Status` says so.

What is left is [SQ523](SQ523-a-sequencer-with-no-good-pledge-waits-for-a-dead-peer.md).
