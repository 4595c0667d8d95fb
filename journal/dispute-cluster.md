# Attacks on a real cluster, and the one that won

## The latest runs

Every run is `quayside bench dispute --full-blocks` with the flags in [../docs/evaluators/liars.md](../docs/evaluators/liars.md) and a fresh seed: 7 ledger nodes, 3 sequencers and one verifier. **A** is a virtual
machine with 8 Zen 5 vCPUs that the whole cluster shares. **B** is a 32-core Zen 5 with the verifier alone on 8 CPUs and the rest on 8 others. **C** is its other 16, beside other jobs, at load
averages of 11 to 99. An answer runs from a turn's start to the first block after the move was sent, and past 6 is rounded up. A second figure is after the restart, and includes
3 blocks of being down. A clock has 130 blocks. In all of them every false root was removed, no honest stake went out, and the money added up after every block.

| attack | block | on | seed | blocks to decide | slowest answer | most clock used | replay's lag | verifier, GB | ledger's heap before, after, MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **at bf379b9** | | | | | | | | | |
| 200, 63 richer, against 1,194,515 transactions at 40,000 a second | 2 s | A | 841242389 | 300 | 1 | 20 | 1 | 3.0 | 8, 13 |
| 200, 63 richer, two censors, a restart, and the stake released | 300 ms | C | 189839202 | 300 | 1; 4 | 25 | 1; 15 | 0.2 | 9, 11 |
| 2,000 | 300 ms | A | 3949164613 | 300 | 1 | 27 | 1 | 0.2 | 8, 15 |
| 2,000 | 300 ms | C | 3501661939 | 300 | 3 | 27 | 3 | 0.2 | 7, 14 |
| 20,000 | 400 ms | A | 241144865 | 544 | 1 | 36 | 1 | 0.3 | 8, 14 |
| 20,000 | 400 ms | C | 3254610000 | 551 | 1 | 35 | 2 | 0.3 | 8, 15 |
| 1,000 richer, against a charter | 300 ms | C | 822930953 | 300 | 1 | 32 | 2 | 0.2 | 8, 13 |
| the operator's invented withdrawal, 4 roots on it, then no operator; 42 withdrawals paid | 200 ms | C | 2368573329 | 300 | 1 | 5 | 1 | 0.1 | 9, 11 |
| 511 duels in 20 full batches, two censors and a restart | 2 s | B | 3863186910 | 366 | 2; 15 | 43 | 1; 8 | 3.3 | 9, 15 |
| the same with an ambush | 2 s | A | 2971815310 | 448 | **4**; 10 | 34 | 2; 20 | 3.2 | 9, 17 |
| no ambush, restarted on one CPU | 2 s | A | 3183863262 | 369 | **4**; 20 | 45 | 4; 32 | 3.1 | 8, 16 |
| no ambush, restarted on an empty disk | 2 s | A | 2353175273 | 376 | 3; 30 | 53 | 2; 374 | 3.7 | 9, 16 |
| **on commits of the hour before** | | | | | | | | | |
| 511 duels in 20 full batches, no restart (e5335cf) | 2 s | B | 68091733 | 366 | 2 | 43 | 1 | 3.2 | 9, 17 |
| with an ambush, two censors and a restart (5c8605c) | 2 s | B | 1673709756 | 447 | 2; 8 | 31 | 1; 16 | 3.4 | 9, 17 |
| no ambush, two censors and a restart (0bae6f1, as are the rest) | 2 s | A | 3692219981 | 366 | **4**; 12 | 44 | 4; 18 | 3.2 | 9, 15 |
| the same on an empty disk | 2 s | A | 3714016748 | 383 | **4**; 30 | 60 | 3; 377 | 3.5 | 8, 17 |
| an ambush, 63 richer, restarted on a fraction of a CPU; **the run failed**, as below | 2 s | A | 3951067769 | 535 | **5**; 80 | 90 | 5; 132 | 3.1 | 9, 16 |
| 200, 63 richer, at 40,000 a second | 2 s | A | 4152319135 | 300 | 1 | 21 | 1 | 3.0 | 7, 13 |

The mean block was within 1 ms of what was asked for in every run. A lag of 1 is the block that has just come. The charter, the operator and the 200 with a restart also passed on A at 0bae6f1.

- **Three blocks holds on 8 cores of the verifier's own,** and not when it shares 8 with ten other nodes, the load and the liars.
- **The run that failed** won every duel. But its only verifier stayed starved for over 5 minutes, and was 130 blocks behind when `load` stopped waiting for it. So 4.9 million requests
  were never checked. It was not run again.
- No run on a cluster has had all 511 duels in a hostile operator's heaviest frames. [trace-witnesses.md](trace-witnesses.md) times that round alone.

## The runs before release 0.1.0

These had 13 minutes of traffic for 20 batches. They ran on one 32-core EPYC virtual machine that other jobs shared, at load averages of 30 to 210, and on several commits. Blocks held 300 transactions, of which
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

**That fix was not enough.** Starved on purpose, the release lost in the same way. [dispute-starved.md](dispute-starved.md) has those runs, the cure, and what the ledger's heap held.

**Three blocks was not met.** With 200 liars the slowest answer took at least 4, and with 511 after a restart over 10. A figure read from the blocks, "the lane had room and the move
was not there", said 1 block for the run that waited 43, because liars kept the lane full. So the verifier now counts each answer itself.
