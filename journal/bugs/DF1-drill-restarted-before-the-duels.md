# DF1: the drill over a whole window restarted its verifier before any duel

Status: fixed

**How it showed.** With `--delay 280`, it said "killing the verifier, 0 moves into 0 duels", and passed.

**Cause.** If no duel has reached a frame, the drill kills after five sixths of a window. That did not count the liars' delay.

**Fix.** It does now.

**Test.** `bench.TestADrillKillsItsVerifierOnlyOnceTheLiarsHaveCome`.

**Cost.** None.
