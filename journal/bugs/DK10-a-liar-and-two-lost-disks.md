# DK10: a liar and two old or empty disks forked a ledger of five
Status: fixed

**How it showed.** One validator was away with the last blocks, and two started on empty disks. The fourth had missed those blocks, and the fifth denied them. The four signed a second block 1.

**Cause.** [K1](K1-a-quorum-of-old-disks.md)'s rule let two nodes in doubt count each other. Two quorums of five share three members, so the liar could be the only one that remembered.

**Fix.** A starting node counts no other node in doubt towards its quorum. Without one, it waits for every validator.

**Test.** `validator.TestALiarAndTwoLostDisksOfFiveDoNotSignAgainWhatAnAbsentValidatorHolds`.

`TestANeededNodeThatForgotItsVoteDoesNotContradictIt` restarted two nodes while a third was away, which must now wait. It freezes the second one instead, and has four validators again.

**Cost.** With one of five down, or two of seven, two nodes that start at once wait for every validator. One can still restart at a time.

**What remains.** [DK11](DK11-two-liars-and-a-lost-disk.md).

Second reading, of the changed tests only: the guard's table is stricter. The test of a forgotten vote overlooks only a signature made between its check and the stop, with the ledger halted.
