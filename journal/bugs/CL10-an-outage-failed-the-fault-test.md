# CL10: the TypeScript fault test came out some cents short

Status: fixed

**How it showed.** "under load, with nodes killed and paused" missed 20 cents once. With every outcome printed, CL1's first version failed 2 of 6 runs on a busy machine, by 26 and 64 cents.

**Cause.** No money was lost, and no read was stale: the outcomes accounted for every cent, at once and 3 s later.
In both runs about 20 transactions were posted one or two blocks after their last, and rightly answered `expired`. The test's chain gives an order 6 s, and a frozen leader takes 5 to notice.
So the test was wrong: it wanted every outage to be short, which nothing promises.
In one run 12 later transactions also answered `out_of_work`, since the leader had not foreseen the expiry. That is what is left of [SQ3](SQ3-one-user-spends-others-work.md).

**Fix.** The test sends orders that expire, as it did. It checks that each got its whole life, that it expired exactly if it was late, and that balances, trades and the book match the outcomes to the cent.
If none expired, it asks all that it asked before.

**Failed attempt.** Signing its orders to last passed, but left the default expiry with no fault test, and hid SQ3.

Second reading: the first replacement accepted SQ3's outcomes for the rest of the run, and in silence. Since SQ3's second fix it accepts them nowhere.
