# Liars for the open game

The liars and the referee of `bench dispute` were written for ranked duels. Four things did not carry over.

| question | options | chosen, and why |
| --- | --- | --- |
| What is a richer liar, when every stake is one bond? | ignore `--richer`; a second root; a second stake on its root | A second stake. Ignoring it would pass the attack that broke the old game by not making it. It is 0 by default, since 250 stakes need two rounds and would not measure "200 false roots". |
| What is one false root? | a backing; a distinct root | A distinct root. Otherwise 20,000 stakes behind one invented withdrawal would read as 20,000 roots. |
| Who knows the truth? | the honest verifier's root; the liars' own clean replay | The replay. The verifier is what is being tested, and may be late or out. |
| How does a crowd come? | `crowd`, which trickles; all at once | All at once, 20 blocks before the verifier starts. A trickle holds the window open, which helps a late verifier. |

The referee used to stop at the first broken promise. That was an honest stake going out or an honest root being removed, before the liars had
reported a win, so it printed "0 final" for a run that a false root had won. It now judges each decision itself, and goes on until there is one.

200 liars at one table have 19,900 duels with one another, about the same 200 places. So their trace remembers its answers. That was not timed without.

The bound that genesis states is 28,657 blocks, which no chaos run could ever pass. The audit therefore keeps to a window and one duel, 602 blocks,
while there are too few stakes to crowd a block.

## First runs

Both shared 32 cores with other work, at a load average of 43 to 68. They had 7 validators of which 2 censored, full blocks, 10,000 accounts, 2,000 operations
a second, and one verifier with one bond. The build was 6904791.

`quayside bench dispute --false-roots 200 --richer 200 --style stall --full-blocks --censors 2 --block-time 400ms --seed 2049148115`

| | |
| --- | --- |
| false roots admitted, removed and final | 200, 200 and 0, behind 400 stakes |
| decided in | 451 blocks: 400 stakes need more than one round |
| out by proof, and by clock | 124 and 276 |
| most duels, and most honest ones | 20,905 and 100 |
| honest moves | 412. The slowest took 5 blocks, and the fullest clock was 9 of 150 |
| fullest game lane | 205 slots, 4.4 MB |
| between blocks | 407 ms on average, and 1,549 at worst |
| a ledger node's heap | 8 MB before, 412 at most, 17 after |

`quayside bench dispute --false-roots 1 --style prompt --crowd --late 280 --full-blocks --censors 2 --block-time 300ms --seed 1857701951`

This one was stopped by hand after about 500 blocks, undecided, so it shows only that the verifier got in. The crowd locked 20,248 stakes, at up to 216 a block. The verifier's backing landed
354 blocks into the window, which the crowd's own backings had held open. Blocks kept to 300 ms, and 394 at worst.

The crowd also shielded the liar, which we had not set out to show. It was dealt 900 of them a round, they lost on time, and the verifier had no duel in either round.
At that pace the batch would wait for about 23 rounds, and each of the crowd would pay a tenth of a bond.
