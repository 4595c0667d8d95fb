# RU92: a turn's span does not count what one account does

Status: fixed

**How it showed.** By [looking for a slower block](../slower-blocks.md). Two accounts trade all their listed balances back and forth, in four groups of markets at once.
A block at the caps `1m` then took 3.7 s on 32 Zen 3 cores, where the drill's `combs` takes about half of that. Only a hostile operator can post it, and only on a chain with a width.

**Cause.** The span counts the busiest group of markets. But one core also makes all of an account's draws and delivers all its letters, which can be the width times the span. Its listed balances are one tree, whose shape depends on their order.

| option | verdict |
| --- | --- |
| Let other cores find the balances for a busy shard | It would help `loner`, and not `couple`, which makes and frees them. Not built |
| Cap the span at about 2.2 million | Safe by our reckoning, and it serves little more than half a million a second. Not drilled |
| **Count the busiest account in the span** | The cure. It changes the rules, so it needs an edition |

**The rule.** Let the span be at least half of the work that any four neighbouring accounts sign, since those share a cell. `couple` takes 220 ns for a unit of work and `combs` 455 for a unit of span, so half would make them level.
A fill also sends letters to its maker, who signs nothing in that turn. So the rule must either count a turn's fills against one account, or price a fill that frees a balance. We did not settle which.

**Its cost, by arithmetic.** Under the hot skew one account sends 40% and one market has 70% of the orders, so half of that account's work is far below the span already. Ordinary traffic has a span of 27%, and no account near twice that.
A market maker who sent all of a chain's orders would get a width of 2. Counting all fills against one account would cost more, and was not reckoned.

**Test.** `hostile.TestATurnsSpanBoundsTheWorkOfOneShard`.
