# GM1: a true root is removed if all its backers leave for good in a dispute

Status: open

**How it shows.** A liar backs a false root in the window's last block, and the only verifier stops at the close. It loses on the clock, and the window restarts. If nobody comes back in those 300 blocks, the false root is final.

**Why no rule can mend it.** In one run a verifier backs X, a liar backs Y in the last block, and the verifier leaves. In another a liar backs X and falls silent, and a slow verifier backs Y in the last block and stays.
No duel reaches a step, so the ledger sees the same blocks. In the second run it must make Y final, since every dispute must end and no valid root may be removed. So Y is final in the first.
Taking challenges only in a window's first blocks escapes this, but that is just a shorter window.

**What was done.** [ROOT-7](ROOT-7-late-root-inherited-the-window.md) gives the late root a whole window, in which any verifier can beat it.

**Test.** `game.TestATrueRootOutlastsAVerifierThatLeavesForGood`, which is expected to fail.
