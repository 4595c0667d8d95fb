# GM5: a liar could make a verifier report a later close for a window

Status: fixed

**How it showed.** Found by reading. A stake lies about batch 1, comes back to the true root in batch 2, and backs a root that batch 3 already has. It is in a fork of its own, with a later window.
The verifier then reported that later block as the close, and as how long it was safe.

**Cause.** The verifier's record names a claim by its parent and root, and kept the window of the last backing.

**Fix.** It keeps the earliest window of the claim's live backers, and reads them from the game after a restart or a removal.

**Test.** `disputelog.TestAChainThatHasPartedDoesNotPutOffAnothersWindow`.

**Cost.** One pass over a batch's backings, in a block that restarts or removes some.

Second reading: the same parted chain still counted as a defender; that is [GM10](GM10-safety-rested-on-a-liars-stake.md).
