# PR4: retrials pass the promised bounds of a dispute

Status: open

**How it shows.** From edition 3, a dispute's bound is 9.5 days if a challenger stays, and 684 days otherwise, where 34 hours and 148 days were promised. Withdrawals wait for it.
A model found it by reading: item 4 of [the contradictions](../one-list.md#the-contradictions).

**Cause.** Each retrial opens a new window, so `Bounds` gives 409,302 and 29,535,690 blocks. The test compares those with GAME-101, and plays no dispute of that length.

**Test.** `game.TestRetrialsKeepTheBoundsOfEdition2` is expected to fail. It was not staged on real processes, and no fix was tried.
