# SE3: a sequencer that could not post was ready, and accepted transactions

Status: fixed

This is the sequencer's part of OP6 and U14.

**How it showed.** After a restore, the ledger named a posting key that no sequencer had. They accepted transfers for 10 s after the first.

**Cause.** A missing key was only listed among the problems.

**Fix.** A node without the key is not ready, refuses as `UNAVAILABLE`, and hands the lead to a peer that has it.

**Test.** `TestANodeWithoutThePostingKeyIsNotReadyAndAcceptsNothing`.

**Cost.** If a rotation comes before the new key, clients are refused until the key is in place. What was accepted before is still posted.

Second reading: `TestFollowersPostWhenTheLeaderCannot` had become weaker, since the follower could post as the next leader. It is now cut off from its peers, so it cannot.
