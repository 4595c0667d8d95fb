# Live trading

A maker had its fills on the WebSocket after 1.2 s, and sent its orders another way. The target was one socket, and 25 ms at p99 from an order to another trader's book.

## Orders

These were weighed on paper.

| option | trouble |
| --- | --- |
| the relay has a gateway's gate and router | It needs a key that the sequencers list, and every user's public key. Nobody else could run one. |
| one shared connection to a sequencer | The gate judges a connection by its record. A forger would ride on it as proven, and then make everyone on it suspect. |
| **a `SubmitStream` for each trader, on its own connection** | It costs a sequencer what the trader's own would. They share an address, which passes already allow for. Chosen. |

In each client the socket stands in for the first sequencer of a request. So resending, hedging after 0.3 s and making way for cancels are the code that was there.
A session with no way past the relay would have been a second outbox, and a frozen relay would have held a cancel for 6 s.

At first a relay's refusal counted as a sequencer's. A false `BAD_SIGNATURE` or `SEQUENCE_GAP` then stopped the signer, and a false `TOO_SOON` held it for ever. Each now counts as `UNAVAILABLE`, and the sequencers are asked.
`UNKNOWN` would not do, since a transaction in doubt cannot make way for a cancel. A false acceptance is still believed, as a sequencer's is.

## Accounts

| option | trouble |
| --- | --- |
| `WatchProvisional` for each account | Each reads the whole feed, there are 1,024 seats, and it has no balances. |
| every account's events to every relay | Most are for nobody, and a snapshot must still be asked for. |
| balances from events | They give totals. What is held would need the rules' fees and earmarks a second time. |
| **one stream for each relay, which names accounts; balances from the preview's state** | It takes the preview's lock whenever a watched account was touched. Chosen. |

A bookmark is a place in the sequencers' log. A ticket would not do, since forced and operator's transactions have none. It also has the last block that was compared, so a reset is judged as a receipt's is.
The stream has no reset of its own. It ends, the relay asks again with its bookmark, and that one path decides between `resumed` and `reset`.

A follower records events only while it has a reader. With one stream, the commonest failure, in which the source is elected, would always have left a gap. So a relay keeps an idle stream at each follower.
Filling a gap from posted history would need the preview to number transactions as a verifier does, and was not built.

`BenchmarkAccounts` gives a follower's processor time for one relay, for each transaction of the exchange mix among 100,000 accounts. Each had three runs, on crowded cores.

| the busiest accounts | ns | scaled to 400,000 a second |
| --- | --- | --- |
| 1 | 216 to 240 | 0.1 of a core |
| 256 | 1,024 to 1,376 | 0.5 |
| 8,192 | 2,754 to 2,869 | 1.1, which one stream cannot have |

The first benchmark watched the lowest numbers, and gave 340 ns for 8,192. An address could then have 4,096, and now has 256. A relay took 13 µs to decode and encode an update of four events and two balances.

## Where the time went

`bench feeds --connections 20 --books 10 --accounts 20000 --ledger 1 --duration 10s`, on edition 3, with everything on six cores that other work shared. The two builds ran alternately. The host withheld at most 1%.

| `--rate` | cores busy | build | to the receipt p50, p99 in ms | to another's book p50, p99 |
| --- | --- | --- | --- | --- |
| 10 | 57 to 75% | before | 3.1, 7.9; 2.8, 8.2; 3.3, 15 | 17, 25; 16, 24; 16, 25 |
| | | `tellCommit` | 2.5, 6.4; 2.7, 7.8; 2.8, 8.1 | 3.8, 9.7; 4.0, 11; 4.1, 9.2 |
| 5,000 | 82 to 84% | before | 6.4, 41; 5.9, 27; 5.8, 25 | 7.7, 43; 8.4, 31; 7.7, 32 |
| | | `tellCommit` | 6.5, 35; 5.2, 25; 6.0, 42 | 8.7, 41; 6.7, 29; 7.0, 44 |

On a quiet chain 13 ms of 16 came after the receipt. Raft tells a follower of a commit with the next entry, or after 10 to 20 ms. The leader now tells it once the last entry commits.
A shorter timer would send calls all day, and on a long link each would hold up the next entry. An empty entry would cost a sync on every node.

Under load that gains nothing, since entries follow each other. The book is then 1 to 2 ms behind the receipt, and the tail is the receipt's. We take that for waits for a core, but have not shown it.
**So the target is met on a quiet chain, missed at 5,000 a second on these cores, and untried at 400,000.**
