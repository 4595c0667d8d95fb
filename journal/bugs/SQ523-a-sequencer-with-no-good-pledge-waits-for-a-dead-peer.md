# SQ523: A sequencer with no good pledge waits for a dead peer

Status: open

**Found by** reading what [SQ10](SQ10-first-to-die-cannot-return.md), [SE10](SE10-dropped-log-beside-a-dead-peer.md) and the fix of OP7 left.

**How it shows.** B dies, A and C pledge, and C dies. B starts, has the ledger end the epoch, and dies before it sees that block. At its next
start two of three are up, and there is no leader until C is back. Two rotations of the posting key while B is stopped do the same.

**Cause.** The rotation voids C's pledge, and B has yet to leave its own. Nothing then bounds what B did with C, so waiting is the safe choice.

**Why it is open.** B could leave its pledge for the next epoch before it rotates. But a start takes the pledge with the later epoch because
the earlier is then void, and that would no longer be so. If C came back before the rotation, it could hold an earlier pledge of B's that is
still good and no longer true.

**Failed attempt.** [A patch](SQ523-pledge-for-the-next-epoch.patch) has C's pledge say that C holds none of B's, and C take none while it is bound. B then pledges for the next epoch before it rotates.
The search, extended to the peers' pledges, found a pledge that arrives after its holder is freed, and ran out of 4 GB once that was mended. On real nodes it cured nothing: A is bound to C too, and so refused B's pledge.

**Why A cannot take it.** Say that A and C are both up, each bound to the other, and then cut apart. One run of B hears only C, leaves its pledge there, and dies. The next hears only A, rotates, and goes on with A.
A third hears only C, and finds a pledge that is good and untrue. Only the ledger can say which run's rotation it took, and all are the same bytes.

**The rule that would cure both halves.** A rotation of the posting key to itself carries a few bytes of the sender's choice. The ledger keeps the last such note, and counts those rotations apart from the others.
B names its witness there, and its early pledge holds only if the note does. The separate count makes the operator's rotations end no pledge, however many there are.

**Why edition 4 does not have it.** The rule is small, but its use is not. B would hold two pledges at once, and a start would choose between them by the note. The search models one node's own pledge,
and not the use of a peer's ([SQ10](SQ10-first-to-die-cannot-return.md)), which is where this fault lies. The one extension of it ran out of memory.
A mistake there loses accepted transactions, while the fault only costs time, after two deaths and a third within a block or two. An edition's rules can never be taken back, so none was added for a use that nothing has checked.
Extend the search first.

[The fence](../fence.md#what-it-does-not-replace) does not cure it.

**Tests.** `sequencer.TestANodeThatDiesBetweenItsRotationAndItsPledgeComesBackBesideOnePeer` and `TestANodeThatMissesTwoRotationsOfThePostingKeyComesBackBesideOnePeer` are expected to fail.
