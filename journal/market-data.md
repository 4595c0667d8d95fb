# The usual reads, and one feed for relays

## The problem

Bots had no order status, ticker or candle. Trades had no id, time or page, and statements no dates. Each book feed decoded every page of every block for itself.
All of it must come from history, so that the proved state does not grow, and be right on a node that restarts, joins late or has archived its past.

## Candles

| option | why not |
| --- | --- |
| sum up trades at each read | A day at 40,000 a second is 250 GB. |
| a cache beside history, built from it | A late joiner would have to read the whole archive. |
| at each interval's end, sum up the finer records and store that | The writer would read the archive, and lack them after a gap. This was the first plan. |
| tallies kept in memory, each naming the blocks that it covers | Taken. A restart only shortens one, and a reader fills the rest from finer ones. |

A borrowed tally is checked against the finer ones, and a block's against its pages. Tickers are the same sums, made once for each block that somebody asks about.

`BenchmarkThousandMarkets`, where every market trades in every block: all tickers take 20 ms after a start and 4 ms after a block. 10 candles take 0.2 ms, and 1,000 take 9 ms.

## Orders

Each order has a hashed term in history's index. That took `BenchmarkHistory/exchange` from 75.1 to 83.0 bytes a transaction, and from 2.9 to 2.65 million a second, in one run each.
The account's own terms cost nothing, but a maker's old order would lie behind millions of pages. One term for 16 ids is smaller, but has the same fault beside a busy neighbour.

## Feeds

A run of a block's pages is decoded once, and kept for the feeds that come to it. With 300 mixed feeds at 10,000 a second on 4 shared cores, `BenchmarkServing` gave these waits from a block to a feed, in turn:

| | median, ms | worst, ms |
| --- | --- | --- |
| each feed reads history | 537, 450, 466 | 1,053, 1,023, 1,026 |
| shared runs | 107, 130, 107 | 291, 335, 377 |

Feeds of one account still use the index, which costs less than encoding every account's events.
Ended orders are not recorded for each block, since [an attacker can make that search slow](bugs/READ-8-a-book-feed-showed-ended-orders.md). So `WatchBlocks` has books only at a head.

## Each read, through each interface

Medians of 7, in ms, on a devnet with 993 markets after 300,000 operations, on 4 shared cores.

| | JSON | Go | TypeScript | command |
| --- | --- | --- | --- | --- |
| an order | 0.8 | 1.1 | 4.7 | 47 |
| 1 ticker; 993 | 0.3; 0.8 | 0.4; 1.1 | 4.5; 7.5 | 47; 68 |
| candles, of one minute's trading | 0.5 | 0.8 | 3.1 | 54 |
| 20 trades; 1,000 | 0.4; 4.2 | 0.9; 5.1 | 2.9; 12 | 52; 51 |
| 1,000 of one account's | 25 | 28 | 33 | 95 |
| a statement of 77 lines; 3,146 | 2.1; 31 | 2.8; 29 | 6.1; 47 | 64; 99 |

That had no script, and no Python. `sdk/python/bench/reads.py` now gives [the table](../docs/programmers/market-data.md#each-read), on 12 markets.

The worst gap is a command's start, which we had thought was spread over many libraries. A third of it was the parser, built for every command before one was chosen.
With only the named command's, `version` took 45, 45 and 45 ms against 68, 63 and 66, alternately on a saturated machine.
The rest is the linked packages' initialisation, with the three collections that its 6 MB cause: `GOGC=off` took `tickers --help` from 37 ms to 30.
That comes before `main`, so only a second program with no node in it would end it. It was not built.

The next gap is open: a read of one account decodes whole pages.
Passing over other accounts' events looked like a cure, but a profile put 45% of that in the transactions, whose lengths must be read anyway.

## Account reads

`bench reads` gives [the figures](../docs/programmers/market-data.md#speed). Our first guess was the one lock of `net/budget`, which a call takes a dozen times. All locks came to 1.5% of the verifier's time.
The read itself is 6%. With JSON, system calls take 19% and `protojson` 19%. Go's HTTP/2 server passes each call between goroutines and writes it in several pieces, so only a third of its time is in handlers.

So the Go client got 46,000 a second, where raw requests over HTTP/1.1 got 143,000. The first three options were weighed on paper.

| option | trouble |
| --- | --- |
| HTTP/1.1 for the client's reads | a connection and a handshake for each read at once, no pings to find a dead node, and proxies that speak only HTTP/2 |
| not flushing a small answer, which saves a write | a client that never reads would keep its streams with nothing charged |
| a stream of reads | the same goroutines for each message, and failover written a second time |
| **`GetAccounts`, which overlapping calls of `Account` share** | it does nothing for a client that makes one read at a time; chosen |

A shared request asks one verifier once. A read that it leaves unanswered goes alone, so retries, staleness and errors have one implementation.

| build | 64 clients with 16 reads at once, a second | |
| --- | --- | --- |
| a call for each read | 40,800 | on 7.1 of the verifier's cores |
| reads gather for 2 ms at most | 97,700 | on 3.8, with others' work on half of the cores; 176,000 from 4 clients with 256 |
| 2 ms, and 10 ms | 11,600; 11,500; 12,900, and 15,800; 24,700; 19,900 | alternately, with everything on 8 saturated cores |
| 10 ms | 159,000 | on 5.3, with the machine to itself; 49,200 while other work filled it |

We took the limit for a matter of long lines only. But a loaded verifier also answers in over 2 ms, so the timer split requests just when sharing mattered.
