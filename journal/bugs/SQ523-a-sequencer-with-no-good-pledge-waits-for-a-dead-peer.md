# SQ523: A sequencer with no good pledge waits for a dead peer

Status: open

**Found by** reading what [SQ10](SQ10-first-to-die-cannot-return.md), [SE10](SE10-dropped-log-beside-a-dead-peer.md) and the fix of OP7 left.

**How it shows.** B dies, A and C pledge, and C dies. B starts, has the ledger end the epoch, and dies before it sees that block. At its next
start two of three are up, and there is no leader until C is back. Two rotations of the posting key while B is stopped do the same.

**Cause.** The rotation voids C's pledge, and B has yet to leave its own. Nothing then bounds what B did with C, so waiting is the safe choice.

**Why it is open.** B could leave its pledge for the next epoch before it rotates. But a start takes the pledge with the later epoch because
the earlier is then void, and that would no longer be so. If C came back before the rotation, it could hold an earlier pledge of B's that is
still good and no longer true. That needs a new rule in package `pledge`, and its search extended. It was reasoned through, and not built.

[The fence](../fence.md#what-it-does-not-replace) does not cure it.

**Test.** `sequencer.TestANodeThatDiesBetweenItsRotationAndItsPledgeComesBackBesideOnePeer` is expected to fail.
