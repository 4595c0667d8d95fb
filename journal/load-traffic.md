# Traffic that succeeds, and signatures that cost little

Load and cluster share a machine. The standard library signed in 22 µs there, so 200,000 signatures a second would
take 4.4 cores. And a generator cannot watch the state, since many run at once and far ahead of it, yet a load of
failing operations proves nothing.

## Signing

Nearly all the cost is R = [r]B and its compression. The generator steps r by a fixed amount, so each R is one point
addition, and compresses 256 of them with one inversion. Choosing, encoding and signing a transaction then takes
1.9 µs (`-bench 'Sign'` in `internal/lab/workload`). The standard library accepts the signatures, and every R differs, so a
verifier saves nothing. Two of them give away the key, which is why this lives only in the load package.

Stepping the keys in the same way would make a population faster to derive, but such keys have no seed, so no
ordinary client could use them. They stay ordinary keys.

## Orders

Two simpler designs were dropped on paper. If takers eat the same orders that makers later cancel, 8% takers make
about 8% of operations fail. If orders at random prices are never cancelled, those at the edges pile up for ever.

So small offers at the touch are never cancelled, and takers want a third more than they supply. The excess goes to
large quotes behind them, which are seldom finished before their cancel comes. The mid price does not move, which is
the least lifelike part.

Over 60 million operations from 8 shards in random bursts, at 100,000 accounts and 16 operations a transaction,
99.87% were `ok`, there were 12.9 fills for 100 operations, and the book stayed between 48,000 and 53,000 orders at
each of six looks. That is five minutes at 200,000 a second; an hour has not been run.

## Skew

Ranks follow Zipf's law with exponent 1, and are scattered over account numbers so that hot cells share no Merkle
paths. Each shard skews its own senders. With k shards the hottest k senders are therefore equally busy, while
receivers keep the full skew.
