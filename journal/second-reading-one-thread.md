# A second reading of the lean thread, the clock and the prices

A model that wrote none of it read the core's changes from e0ef1d06 to 59b72246, and then tested them. **No root or rule of editions 0 to 3
had changed.** It found two ways to keep an honest challenger from playing, and a term that edition 4's bound had missed. All three are fixed.

## The frozen editions

[A patch](second-reading-one-thread.patch) has the experiments. They need 324df42's core in `internal/old/core`, with its imports renamed.

| compared | how much | result |
| --- | --- | --- |
| Both builds' roots, verdicts and outcomes on fresh hostile chains, and a lane's journals | 255 chains; 30,727 frames of editions 0 to 3, of which 1,668 ran a turn and 3,092 had a draft operation | the same |
| Both ledgers' hashes and leaves after each block of the ledger's tests, with the toy images taken for edition 3 | 205,338 blocks, and 10,437 verdicts on blocks | the same, but in five tests that shrink one side's room for deeds |
| Of those, random stamps, markers of 64 random bits and forced draft operations | 2,500 blocks for each edition | the same |
| The retired images, on the engine's witnesses and fresh seeds | 24 chains with AVX-512, and 120 without; 9,209 frames emulated | the same |

Another 145 chains ended before any comparison, since the generator expected a frame to run after we had put a draft operation in it.
Two of the 120 first failed for a limit on memory that we had set, and passed without it.

- A stamp is read only once edition 4 judges. Until then all 64 bits are the marker's.
- `dropQueue`'s new commits, `fork.first` and `path.nearest` are in every edition, and read the cells that the old guests read.
- Rules that read *fewer* cells need a switch even if no root changes, since a retired guest runs on their witness.

## The lean thread

| tried | verdict |
| --- | --- |
| Folds and packing: cells kept twice, the outbox cleared, chunk ends, the count of folds coming round, and 0 to 199 bytes of room | 3,912 random waves gave the model's root. The kernel and plain Go gave the same bytes, and neither wrote past its buffer. |
| The stores that pass the cache | By reading: cells have no pointers, so every buffer is aligned, and `Cut` fences before a wave leaves. |
| Leaked directories | 3,000 stores with lanes, each dropped at once, took at most 7 GB more address space. A store with a directory has slabs of 4 MB, which bring the collector. A cursor maps once. |
| A mapping that fails | Not run. It panics, as the heap would. A challenger needs a few of 128 MB, so `ulimit -v` or strict overcommit must allow for those. |
| Decoys that outrun the scout | By reading: a window starts at the operation that runs, and skips what has expired. A misnumbered transaction has paid its fixed gas. Not timed. |
| Checkpoints with no copy | By reading: packing ends under the lock that the copy had, and each piece is cloned. |

## Turns

- A challenger's refusal of a wide chain [could lose it a dispute](bugs/GM901-a-width-kept-challengers-out.md), and is gone.
- The tests of lanes and of edition 2's turns lost only what named the deleted executor. They compare the same roots and events.
- The two tests of caps lost only the width, which no named caps have. So no whole cluster now beats a liar on a wide chain: only the engine's tests dispute turns.
- On edition 4, `too_slow` still counts a width that the rules ignore. That errs on the safe side.

## The hold

The clock waited for an upgrade's hold, but [the inbox's new operations did not](bugs/GM902-a-forced-operation-could-end-a-hold-for-old-challengers.md).

## The bound on steps

A sweep paid for an order after finding it. So one that ran out of work had made one search more than it paid for. The tests swept hundreds
of orders at a time, which hid that. But a `revoke_key` costs 1, and an extra of 8 buys it exactly one order.

| stretched steps a unit, for a revocation that pays for one order of three | before | after |
| --- | --- | --- |
| in listed markets of one group | 3,372 | 1,698 |
| in three groups | 3,028 | 1,626 |

The ceiling is 2,400. Each transaction could do it once, so 256 would have added about 2.2 million to the bound of 12.5. That is no overrun, and we built no such frame.

A sweep from the start knows how many orders are left, so edition 4 now stops before a search that the spare cannot pay for. No outcome
changes. A sweep that goes on from the middle does not know, but its operation costs 16 or more.

Looks at scattered prices, by a fill-or-kill or a market order, came to 2,003 and 1,241. The other loops pay before they search.
