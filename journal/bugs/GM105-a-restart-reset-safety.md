# GM105: A restart gave a node that was cut off a full window of safety

Status: fixed

**How it showed.** A model tester found it, on 80eb7e1. The figure had fallen to 57 of 100. After a restart it stayed at 100, with no `low_safety`, until a false root was final.

**Cause.** The blocks that a silence may hide were added to a tip of 0, and counted from the start of the process.

**Fix.** A node claims no safety until it has heard from the ledger since its start. It cannot know how long it was down.

**Test.** `verifier.TestANodeThatRestartsWhileCutOffClaimsNoSafety`.

**Cost.** Under a long window such a node pages at once, though it may have days left.
