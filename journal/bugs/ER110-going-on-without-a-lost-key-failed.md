# ER110: "Go on without a lost key" failed as written

Status: fixed

**How it showed.** A model tester, on 80eb7e1. If the lost machine was the first, it drafted an act that kept no block. If the posting key had ever been rotated, it asked for a flag that the guide did not pass.

**Cause.** A new key on an empty disk was taken to know the chain.

**Fix.** It cannot draft such an act, and leaves the posting key to the validators. The guide has it sign last.

**Test.** `act.TestANewKeyOnAnEmptyDiskDraftsNothingAndJudgesNoPostingKey`.
