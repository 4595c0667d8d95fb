# GM110: A returning challenger locked ten times its `--stake`

Status: fixed

**How it showed.** A model tester found it, on 80eb7e1. A decree raised the bond while the challenger was stopped. It throttled as it caught up, and so locked the new bond.

**Cause.** It compared its limit with the bond of the block that it had reached, and a throttle signs no amount.

**Fix.** A node that is behind already asks all validators for the pace, and now takes the bond from the same answers.

**Test.** `defender.TestABrakeIsHeldToTheLimitByThePresentBond`, and `ledgerclient.TestLiarsCannotChangeTheBond`.

**Cost.** None. [GM114](GM114-a-throttle-signs-no-amount.md) is left.
