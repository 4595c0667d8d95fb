# GM71: a deposit went ahead of an upgrade's frame

Status: fixed

**How it showed.** In a second reading. Under a long window, with two restores in the 30 blocks before an upgrade, the new image's first frame was a deposit.
Replay changes its rules only at the ledger's frame, so the verifier and the judge would run that deposit under different rules, and a true root could lose its duel.

**Cause.** The inbox closes just in time to be empty at the decree, and each restore puts its items off by a block. A short window's pause outlasts that, but a hold begins at once.

**Fix.** A decree takes effect only once the inbox is empty.

**Tests.** `ledger.TestNoFrameOfANewImageGoesAheadOfTheUpgradesOwn`. `TestALongWindowBearsAnyOrderOfDecreesActsAndLiars` met it in 2 of 18 seeds. Neither plays the duel.

**Cost.** A block's pause for each such restore.
