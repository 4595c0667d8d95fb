# Counting work

Work has two jobs. It must keep a frame under the machine's 2^24 steps, since a frame that passes them has a
different result in a dispute than natively. And the ledger's cap on it must keep a hostile operator from posting
blocks faster than a verifier replays them.

## Fixed prices, paid first

Counting cell accesses would follow the real cost more closely. But the count is known only afterwards, so each
step would need a reserve, and what fits in a transaction would depend on the shape of trees that the user cannot
see. With fixed prices paid first, a frame that declares exactly what the sequencer saw gets the same outcomes
again. The model test checks that on every transaction. We did not build the counting variant.

## Steps in the machine

The first guess was 4 units for a fill, 12,288 for a frame, and at most 1,000 instructions a unit. The test of the
heaviest frames (`TestWorkBoundsInstructions`) failed it. Those frames have order trees at full depth, a level for
each order, assets outside the account's cell, and padding of two-byte operations.

| | sweep, a unit | cancels, a unit | heaviest frame |
| --- | --- | --- | --- |
| fill 4, frame 12,288 | 1,041 | 939 | 14.9 million steps |
| frame 8,192; trie tables scanned four entries at a time | 984 | 894 | 10.1 million |
| and fill 8 | 493 | 881 | 9.1 million |

We kept the ceiling and changed the rules. Decoding, which is not work, adds up to 129 instructions a byte. So the
step limit is reached only at about 1,700 a unit, nearly twice the worst that we could build.

## Time on a verifier

On warm data the heaviest frames take at most 0.34 µs a unit (`-bench HeavyFrames`), which suggested a cap of
4 million units a block. That was wrong. An operator can first build a book too large for any cache, and
`BenchmarkColdBook` does: 200,000 accounts, each with a chain of 16 orders at prices of their own.

| µs a unit, on a busy shared machine, three runs | cancel and place | place and fill |
| --- | --- | --- |
| prefetching the path to a named order | 1.89, 1.62, 1.29 | 1.21, 0.85, 0.65 |
| and to its replacing leaf, and to far prices | 0.89, 0.72, 0.74 | 1.04, 0.76, 0.66 |

The last run had the state in huge pages. Walking the price trie for every order may have slowed ordinary
traffic (806 to 964 ns against 611 to 1,045, inside the noise), so only prices far from the best are walked.

A fill's maker is not known until the order runs, so its misses still wait for one another. At 0.75 µs a unit, a
2 s block can safely hold about 2 million units, before hashing. The exchange mix uses 4.9 units an operation, so
that is about 200,000 operations a second. Going higher needs a look ahead along the book for a frame's takers, or
a price for a fill that ordinary traffic would also pay.

The caps were then set from whole hostile blocks, and a transfer raised to 2 units: see [hostile-operator.md](hostile-operator.md).
