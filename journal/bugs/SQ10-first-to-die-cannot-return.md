# SQ10: a sequencer could not rejoin once a second had died

Status: fixed

This is also OP8.

**How it showed.** B dies, A and C pledge, C dies, and B restarts. Two of three were up, and B waited for C.

**Cause.** A node could start with one peer only on a pledge of its own.

**Fix.** A shows B the pledge that it holds from C, which bounds all that C did with B. B checks that it was still good when B's process began.
C might hold a pledge of B's that B cannot take up, so B has the ledger end the epoch before it speaks Raft. A no longer ends the epoch for a node that is still starting.

**Tests.** `TestTheFirstToDieComesBackAfterTheSecondHasDied` and `TestAnotherNodesPledgeThatWasEndedIsNoWitness`.
The search in package `pledge` shows that a held pledge is true. It does not model this second use of one.

**Cost.** Three optional fields in the peers' reports. If B dies again between that rotation and its next pledge, it waits for C.

Second reading: the argument holds, also with a rotation to another key between its steps. With a stray log the node was stranded: SE10, whose fix also shortens the window under Cost.

What is left is [SQ523](SQ523-a-sequencer-with-no-good-pledge-waits-for-a-dead-peer.md).
