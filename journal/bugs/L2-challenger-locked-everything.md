# L2: a challenger locked money that came to it

Status: fixed

- **How it showed.** A withdrawal to its address was added to its stake.
- **Cause.** It staked its whole balance.
- **Fix.** It locks only what it was told to, which is one bond.
- **Test.** `verifier.TestMoneyThatArrivesIsNotLocked`. With the fix undone, the run locks three times as much.
- **Cost.** None that was measured.
- **Other options, failed attempts and later readings:** [open-game](../open-game.md), [failed-before](../failed-before.md).
