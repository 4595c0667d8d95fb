# PC11: a sequencer that dropped its log reset its clients' connections

Status: fixed

Found by the tester who checks the promises.

**How it showed.** In the promise check, a running sequencer found its log to be stray and started again. A submission of 427 transactions got "connection reset by peer", and no answer. Nothing was lost.

**Cause.** Only a node that was told to stop turned clients away before it closed its port. One that stopped itself closed it at once.

**Fix.** Every stop takes the same way, whatever its cause.

**Test.** `TestANodeThatFailsTurnsClientsAwayBeforeItClosesItsPort`, with a failed disk.

**Cost.** Such a node exits, or starts again, up to 2 s later.

Second reading: on real processes, a leader's or a follower's writes were made to fail under 16 clients, four times. No call was reset, where 15 were before the fix, and none of 26,374 accepted transactions was lost.
Calls that the node had already taken end `unknown`, as they did.
