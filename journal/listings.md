# Listings: 16,384 markets that cost nothing while idle

A founding market has a range of addresses to itself, and every account has a place for every founding asset. Neither scales to thousands.

| question | options | choice |
| --- | --- | --- |
| where a listed book lives | a range each takes about 4 MB a market, and 16,384 do not fit in 2³⁶ cells; a room fixed at listing is never given back, and the admin must guess it; one pool for all | one pool. Its price is that dust in one lane raises the crowd fee in all |
| how cancel-all finds an account's markets | a bit for each market is 2 KB an account; the market inside the key of the account's trie of orders | the key: one walk finds them all |
| where listed balances live | a table for each account has no bound on the total; a search tree of cells, in a priced room | the tree, with paths of at most 8 cells |
| a wide number on the wire | 255 as an escape leaves a hole, since it already means all markets; a prefix with the high byte | the prefix. Old signatures keep their meaning |
| closing a deep book | all at once is unbounded; 511 orders a frame, which the admin repeats | frames |
| whom the Go client asks for the catalog | a verifier could lie about decimals; the ledger | the ledger, so `markets` and `pay` need it |

## A million orders in one market

Each group first had a sixteenth of the room, 262,144 orders. A turn runs groups on different cores, so they cannot share a counter. And a pool never shrinks, so the state's bound is the sum of each group's *peak*.

| way | why not |
| --- | --- |
| a million for each group | 63 million more cells at worst, or 15 GB |
| count a group's room in cells, of which most orders take under 1.5 and not 4 | under a million, and the limit would depend on the shape of tries |
| one deep group, or a flag at listing | the admin must guess the market |
| top groups up as each block begins | A sequencer does not know where blocks will end. Its rooms would drift from the ledger's, and its provisional outcomes with them. This was my first choice, until I read the preview |
| **a reserve, from which a full group takes a lot, outside turns** | |

The bound is unchanged. `BenchmarkDeepestLane` rests 1,245,184 orders in one market and closes it in 2.7 s, in a state of 113 MB.
On a devnet with 500 ms blocks, the Go client rested as many in 33 s and got `state_full` for the next, and `market close` took 79 s.
The price: the reserve is given out once, a stranger can use it up for about a million crowd fees, and filling another group then costs half as much as it did. Founding markets keep their fixed shares.

## What went wrong

- The differential test found that a transfer with a reference overwrote the root of its account's holdings. Both are in one cell.
- Cancel-all in one market first took 1,389 instructions a unit of work, against a limit of 1,300. It takes 1,269.
- A saved ledger state was accepted with a changed byte in a part that loading computes afresh. The test that flips every byte had no listing in its state.

## Speed

Replay with 1,000 markets first ran at 0.73 of the rate with 12, in one run. The scout skipped prices near the best, which stay in the cache only while books are few. With that changed, the medians of three give 0.79, within wide noise.
The largest part of the remaining difference in the profile is hashing the state.

A later profile had 8% of all time on one line of the survey, where each parent waited for its children's cache miss. Fetching 32 at a time took `climb` from 2.9 s to 2.2 s, of 17, in one profile each.
End to end that is within the noise of a busy machine. These ran alternately on 6 cores, and a time limit cut off the third round:

| thousands a second; µs of processor | 12 markets | 1,000 | ratio |
| --- | --- | --- | --- |
| before | 925, 1,041; 5.4, 4.6 | 776, 674; 6.6, 6.8 | 0.84, 0.65 |
| after | 1,019, 1,135; 5.1, 4.6 | 701, 728; 6.4, 6.8 | 0.69, 0.64 |

So the target is still missed, and 0.79 did not repeat. By processor time the ratio is 0.73. The 1,000 books use 21% more work for the same count of orders, so four fifths would need about the same cost for each unit on a larger state.

[A patch](listings/chaos.patch) has `chaos` list, halt and close lanes. The audit passed with it, but the tests of `chaos` ran past 400 s once on a busy machine, and why is not known.

## A second look

Of the three suspects, all are real, and only the prefetcher's misses could be mended. These are for `bench replay --mix exchange --txs 2400000` on Zen 3, for one transaction. The times are from one profile each, before the changes.

| | 12 markets | 1,000 |
| --- | --- | --- |
| units of work | 5.4 | 6.6, since more orders open a price |
| cells in the journal | 5.3 | 6.4 |
| hashes, before; after | 30.9; 28.9 | 50.1; 44.0 |
| SHA-256, in µs | 1.2 | 2.1 |
| the rules' thread, in ns: prefetcher; operations; cuts | 230; 560; 70 | 460; 770; 130 |
| all processor time on 8 cores, in µs | 8.7 to 9.1 | 11.1 to 11.9 |

A genesis balance and its bit of presence are in the account's own cell. A listed order writes two more cold cells for them, and the first change to a group of cells takes 15 hashes.

| change | gain by itself |
| --- | --- |
| The survey leaves out a group's empty cells | 6.0 hashes a transaction, and 2.0 with 12 markets |
| The prefetcher fetches a listed book's two best prices | `reaches` had waited for 4% of the thread's time. Not timed alone |
| Searches for listed balances have a loop of their own | not timed alone, and not in the runs on 32 cores |

With [two older patches](rules-thread.md#what-was-taken), 1,000 markets went from 568, 640 and 623 thousand a second to 815, 660 and 709 on 8 cores, and from 485, 571 and 622 to 617, 600 and 658 on 32.
But 12 markets gained too. The ratio went from 0.79, 0.75 and 0.80 to 0.88, 0.75 and 0.80 on 8 cores, and from 0.61, 0.69 and 0.71 to 0.78, 0.67 and 0.68 on 32. **So the target is still missed.** It was not run again on Zen 5.

**The roofline.** At an equal cost for each unit of work the ratio would be 0.82, and on 32 cores one thread is the limit. So a unit may cost only 3% more, though its prefetcher takes twice as long.
Only another layout, with an account's busiest listed balance and its presence in its own cell, could do that, and it would be a new edition.

We weighed a table from an account and an asset to their cell, and reckoned it at 7% of the thread. It would not reach the target, and would put a cache into the rules' own look-up.
