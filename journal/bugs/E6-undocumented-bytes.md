# E6: the game's transactions were not documented

Status: fixed

- **How it showed.** Nobody could write another challenger.
- **Cause.** There was no page.
- **Fix.** `docs/watchers/game-transactions.md` has them.
- **Test.** `game.TestThePublishedBytes`.
- **Cost.** None that was measured.
- **Other options, failed attempts and later readings:** [open-game](../open-game.md), [failed-before](../failed-before.md).
