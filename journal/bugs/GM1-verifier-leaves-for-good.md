# GM1: a true root is removed if all its backers leave for good in a dispute

Status: open

**How it shows.** A liar backs a false root in the window's last block, and the only verifier stops at the close. It loses on the clock, and the window restarts. If nobody comes back in those 300 blocks, the false root is final.

**Why no rule can mend it.** In one run a verifier backs X, a liar backs Y in the last block, and the verifier leaves. In another a liar backs X and falls silent, and a slow verifier backs Y in the last block and stays.
No duel reaches a step, so the ledger sees the same blocks. In the second run it must make Y final, since every dispute must end and no valid root may be removed. So Y is final in the first.
Taking challenges only in a window's first blocks escapes this, but that is just a shorter window.

Second reading, of the argument: it holds, given that a challenge is heard until the close and that the ledger runs only a step that both sides have reached. Playing the absent side's moves at random would not tell the runs apart,
since one wrong step in 2^42 is enough. Keeping neither root removes a valid one, and waiting has no bound. Only a proof of the whole batch escapes, and that is no longer a bisection game.

**What was done.** [ROOT-7](ROOT-7-late-root-inherited-the-window.md) gives the late root a whole window, in which any verifier can beat it.

**Test.** `game.TestATrueRootOutlastsAVerifierThatLeavesForGood`, which is expected to fail.
