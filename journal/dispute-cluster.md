# Attacks on a real cluster, and the one that won

Every run is `quayside bench dispute --full-blocks` with the flags in [../docs/liars.md](../docs/liars.md): 7 ledger nodes, 3 sequencers and one verifier.
They ran on one 32-core EPYC virtual machine that other jobs shared, at load averages of 30 to 210, and on several commits. Blocks held 300 transactions, of which
the game got at most 216. A wait runs from a turn's start to its move, and a clock has 130 blocks.

| attack | block | removed, of admitted | blocks to decide | out by proof, clock, rank | longest wait | most clock used |
| --- | --- | --- | --- | --- | --- | --- |
| 200, 63 richer, against 1,189,228 transactions at 40,000 a second | 2 s | 200 of 200 | 300 | 173, 27, 0 | 7 | 21 |
| 200, 63 richer, two censors and a restart | 300 ms | 200 of 200 | 300 | 181, 19, 0 | 8 | 26 |
| 2,000 | 300 ms | 2,000 of 2,000 | 300 | 852, 206, 942 | 11 | 28 |
| 20,000 | 400 ms | 20,000 of 20,000 | 546 | 2,064, 597, 17,339 | 12 | 34 |
| 1,000 richer, against a charter | 300 ms | 1,000 of 1,000 | 300 | 735, 265, 0 | 12 | 32 |
| 600 in waves on 4 batches, throwing, flooding and churning | 200 ms | 2,097 of 2,097 | 560 | 301, 205, 141 | 9 | 28 |
| the operator's invented withdrawal, 4 roots on it, then no operator | 200 ms | 5 of 5 | 301 | 1, 0, 0 | 2 | 5 |
| 511 duels in 20 full batches, first try | 2 s | stopped once all were out | | 511, 0, 0 | 43 | 62 |
| the same with two censors and a restart | 2 s | **a false root became final** | | 491, 0, 0 | never moved | all |
| the same, same seed, after the fix | 2 s | 511 of 511 | 376 | 511, 0, 0 | 28 | 56 |

In the operator's case the sequencers were killed before any batch was final. The valid chain then paid 52 withdrawals, and the honest stake came back
whole. Its first two runs admitted only one root, since the liar was out by proof before the next batch was sealed; `--together` brings all five first.

A ledger node's heap was 7 to 11 MB before each short attack and 33 to 40 MB after, whether there had been 200 liars or 20,000. So what stays does not grow with the attack.
With 20,000 the mean block took 417 ms, against the 400 asked for.

## What broke

The game's argument gives a verifier 3 blocks to work out a move. The simulator grants that for free, and it is what failed.

**Frame roots on demand.** With 511 duels in 20 batches, the first moves need every batch's frame roots. Working them out then took so long that a move
waited 43 blocks. They are now worked out ahead of need, and the first two rounds waited at most 13.

**Frame roots lost in a restart.** They were only in memory. A restarted verifier surveyed all 20 batches again before it fetched any witness, and
so made no move at all. The machine was at a load of 180 to 210 and gave it a little over one core. After 85 blocks its clock ran out, against a liar that it
outranked, and that put it out of every batch. They are now kept on disk. The same seed then passed, but the load was 70 to 100 by then, so the run does not
show how much of the gain is the fix's.

## What is still short

- **Three blocks is not met at 511 duels.** After the restart, more than half of the moves took over 20 s to work out, or 10 blocks. The clock's slack absorbed it. An
  attacker who also held 2,000 moves in ambush could add the queue's full wait to that, and no run has combined the two.
- With 200 liars on one full batch, the slowest answer took at least 4 blocks.
- A figure read from the blocks, "the lane had room and the move was not there", said 1 block for the run that waited 43, because liars kept the lane full. The command
  now reports the verifier's own histogram too.
