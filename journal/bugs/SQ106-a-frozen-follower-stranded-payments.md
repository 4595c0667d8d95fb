# SQ106: A follower with a frozen disk took payments, and never said that they were posted

Status: fixed

**Found by** a model tester, on 80eb7e1.

**How it showed.** A third of `transfer` commands hung until their timeout, though the next block had paid them.

**Cause.** It answered heartbeats and passed jobs on, while its marks came from a log that had stopped.

**Fix.** The answer to a knock says how far the leader's log has come. A follower that is not there eight rounds later is not ready, refuses
requests, and ends its feeds and waits. That covers a thin link as well as a disk.

**Cost.** A follower that overload leaves 3 s behind sends its clients to the others.

**Test.** `sequencer.TestAFollowerWithAFrozenLogSendsItsClientsElsewhere`.
