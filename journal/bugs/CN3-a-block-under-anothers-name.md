# CN3: a proposer could pass its block off as another validator's
Status: fixed

**How it showed.** A faulty proposer put an honest validator's address in its header. That one took the block for its own, so a turn that it had lost did not shrink its next proposal, or raise the alarm about its links.

**Cause.** CometBFT checks only that the address is some validator's.

**Fix.** A block is a node's own only if it also has the transactions that the node proposed at that height.

**Test.** `TestABlockUnderAnothersNameIsNotTakenForItsOwn`.

**Cost.** None.

Second reading: read only. Nothing found.
