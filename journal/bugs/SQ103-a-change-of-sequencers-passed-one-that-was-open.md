# SQ103: A change of sequencers lost payments if the admin could not reach one

Status: fixed

**Found by** a model tester, on 80eb7e1.

**How it showed.** The guide's loop went past the node, and `configure --sequencers` passed. That node was handed the lead as the others
stopped, and accepted 20 to 90 payments that were never posted.

**Cause.** The check took a node that did not answer for one that had stopped.

**Fix.** Every sequencer must answer that it is closed, and the guide's loop stops at a failure. Closing by an entry in the log would need
only a majority, but no earlier release could read that entry, and an operator could not take it back.

**Cost.** A machine that is gone must be replaced before the group can be.

**Test.** `health.TestAGroupIsNotDrainedWhileOneOfItCannotBeAsked`.
