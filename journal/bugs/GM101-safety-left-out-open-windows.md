# GM101: "Blocks of safety left" left out open windows, and decrees

Status: fixed

**How it showed.** A model tester found it, on 80eb7e1. A challenger that was cut off said 700 blocks, and a false root was final 244 too soon. Another said 300 just before a decree made the window 60, and a false root was final after 94.

**Cause.** The verifier worked the figure out from its own record of claims, and took any root that it had not seen to need a whole window of the present length. But a root that lands in the early part of an open window inherits it (R3).

**Fix.** The game gives the figure, as `game.Outlook`, from the state and the rules that decide batches. It counts each window that a liar can still join, the least allowance of the node's own stake, and the game that a decree has called for.
The verifier's copy of the clocks and restarts is gone. `low_safety` is at a quarter of the most that the figure can be, so a shorter window that draws near raises none.

**Test.** Every block of the seeded brawls in `game.TestAWindowThatIsWatchedIsWonWhateverCameBefore`, and of those under a long window, notes the figure, and no false root may be final before any that was noted. Also `game.TestALiarCanStillJoinAnOpenWindow` and `game.TestAShorterWindowCountsOnceTheOpenPeriodsCanBeFinal`.

**Cost.** A sound node shows less: from 227 blocks of the default 300, and from 3 days of 7. Under the ranked game, where a liar can come in a window's last block, it shows next to none.
