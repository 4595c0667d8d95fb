# NODE-1: renewing a pledge left 400 ms without one
Status: fixed

**How it showed.** In the checker's `decrees`, one sequencer was dead, the posting key was rotated, and a second lost its disk at once. There was no leader until the dead one was started.

**Cause.** After a rotation a node gave its pledge back, and made the next a round later. Wiping a node 150, 300, 450 and 600 ms after a rotation stranded it in two of the four.

**Fix.** A node may bind itself again to the same partner in a later epoch. The partner keeps the old pledge until it gets the new. All four then rejoined.
`TestAPledgeIsRenewedWithoutBeingGivenBack` shows the step, and the search of every order of events covers it.

**What failed first.** Changing only the pledge's epoch. The search found a node that takes up a void pledge, starts with both peers, and renews it with a standing that is no longer true.
A renewal must read the standing again, and only while the node does not doubt its log.

**Cost.** None.

**Second reading,** of the code only. The node stays bound throughout a renewal, so it is safe. If the standing cannot be read just then, the pledge is still given back for a round. That takes a log cut between two reads.
