# RU92: a turn's span did not count what one account does

Status: fixed

**How it showed.** By [looking for a slower block](../slower-blocks.md). Two accounts trade all their listed balances back and forth, in four groups of markets at once.
A block at the caps `1m` then took 3.7 s on 32 Zen 3 cores, where the drill's `combs` takes about half of that. Only a hostile operator could post it, and only on a chain with a width.

**Cause.** The span counted the busiest group of markets. But one core also makes all of an account's draws and delivers all its letters, which could be the width times the span. Its listed balances are one tree, whose shape depends on their order.

| option | verdict |
| --- | --- |
| Let other cores find the balances for a busy shard | It would help `loner`, and not `couple`, which makes and frees them. Not built |
| Cap the span at about 2.2 million | Safe by our reckoning, and it serves little more than half a million a second. Not drilled |
| Count half of what the busiest four neighbours sign | **We first called this the cure, and it is not.** A maker signs nothing in the turn that fills it. And two couples share one of 8 shards in one verifier of 8, for as long as it runs. Not built |
| Give listed markets a width of 2 | Built, as 1c2fc91. A turn's steps add up, so one busy market and one busy account could each fill the same span. Reckoned at 1.6 times `combs` |
| Add half of the listed gas to the busiest group | Built, as 0e17dd4. `couple` fell to 272 ns for a unit of span, against 302 for `combs`. Then `quartet` took 459 |
| **Add three quarters of it** | Taken |
| Keep listed markets out of turns | It would delete two steps of the executor. But at `1m` they would get less gas than at the default caps |

Those times are one run each of `BenchmarkAttack`, on 12 cores of a busy Zen 5 machine.

**The rule** is in [Turns](../../docs/contributors/turns.md#the-span). It asks which markets a turn uses, and not whose accounts, so it needs no state and holds however accounts fall into shards.
Extras pass on within a group, so a group with one listed market counts all of its extras as listed. A `cancel_all` also counts as a cancel, since its draw can walk four indexes for one unit of gas.

**Its cost.** Traffic in genesis markets pays only for its `cancel_all`s. At `1m`, listed markets had up to 16.4 million gas a block, and now have 4.1 to 5.4 million. That is about the default caps' 4.85 million, so the million is for genesis markets and transfers.

**Tests.** `hostile.TestATurnsSpanBoundsTheWorkOfOneShard` failed before. `exchange.TestThreeQuartersOfListedMarketsWorkCountsAsSerial` and `TestACancelAllCountsAsACancelInATurnsSpan` have the rule's edges.

**What we missed.** CI failed in the tests of the step limit, whose turns had more cancel-alls than a turn may now hold. They now build the largest that it may, and compare it with a serial frame of the same transactions.
