# Four dispute games in the same 200 slots

Tidewell wants every dispute over within a fixed number of blocks, however many false claims there are. A window holds
90,000 transactions, of which the game is sure of 60,000. The published games that have a bound assume that block space is
unlimited, and the largest test that we found among them has five liars. So we built the candidates and starved them all alike.

[dispute-designs/](dispute-designs/) has the program and [all its figures](dispute-designs/results.md). Ranked duels are the
production code in its simulator. The other three are models of slots and clocks, with no hashes, and each gets our best
block builder, our 64-way splits and our clocks. They are our reading of those designs, not their code.

- **In turn.** The honest claim meets one liar at a time, as in classic Arbitrum.
- **Tournament.** Any two idle claims duel, so liars knock one another out, as in Cartesi's PRT.
- **Shared tree.** Claims commit to their whole history, so one honest split answers everyone who disputes that span, as in BoLD.
  The model is kind to it: liars spend no slots on one another, and timers cost no transactions.
- **Ranked duels.** Duel only those who outrank you, all at once. See [../docs/watchers/protocol.md](../docs/watchers/protocol.md).

Each figure is the worst of four styles of liar: prompt, slow, jamming and ambush.

| design | 200 liars: blocks, honest moves, bonds | 10,000 liars | where it fails |
| --- | --- | --- | --- |
| in turn | 28,400; 800; 1 | 1,420,000; 40,000; 1 | Never unsafe. Ten slow liars take 1,420 blocks. |
| tournament | 1,844; 40; 1 | 3,284; 72; 1 | Ten liars take 804 blocks. At 20,000 the queue outlasts the honest clock, and a false root wins. |
| shared tree | 300; 1,143; 197 | 563; 36,817; 7,734 | At 20,000 slow liars the honest side cannot answer in time, and a false root wins. |
| ranked duels | 300; 800; 4 | 415; 7,408; 157 | No count of liars. 64 stakes that are each larger than the honest one make a false root win. |

The bonds for ranked duels are worked out, not measured: just over 1/64 of what the liars lock, so that the same money in 64 stakes
could not outrank the verifier. A charter makes it one bond.

![blocks to decide](dispute-designs/blocks.svg)
![honest moves](dispute-designs/moves.svg)
![honest capital](dispute-designs/capital.svg)

## What we chose, and what it costs

Ranked duels ship. They alone keep a fixed bound at any count, and they need no history commitment, so replay hashes one root a batch.

They are not best at everything. The tournament is far cheaper for the honest side, and to beat it takes between 10,000 and 20,000 bonds. A
verifier that stakes 10 bonds in ranked duels is beaten by a little over 640, and one needs a stake of about 300 to match the tournament. What the
tournament cannot do is finish: 200 liars hold it for six windows. The shared tree does better here than we had guessed on paper, and holds to
10,000 liars, but it asks for a bond in each disputed frame, so the defender must be nearly as rich as the attacker.

The first plan guessed that an attacker would need "hundreds of stakes, or to set its own against each other". The second is cheap:
exactly 64 richer stakes on 64 different roots use up the 2,016 duels, and win. The cover has no margin, and the docs say so.

## Can 100 stakes be covered, with more slack?

No. Duels grow with the square of the cover while the slots left for moves shrink.

| cover | steps | clock | bound | clock needed by the argument | used by the worst attack tried |
| --- | --- | --- | --- | --- | --- |
| 32 | 64^7 | 130 | 562 | 52 | 33 |
| 48 | 64^7 | 130 | 562 | 80 | 50 |
| **64** | **64^7** | **130** | **562** | **120** | **102** |
| 64 | 8^14 | 130 | 562 | 240 | lost |
| 64 | 256^5 | 130 | 562 | 90 | 75 |
| 70 | 64^7 | 149 | 600 | 140 | 108 |
| 80 | 256^5 | 149 | 600 | 135 | 123 |
| 100 | 64^7 | 130 | 562 | 316 | lost |
| 100 | 64^7 | 149 | 600 | 316 | 140 |
| 100 | 256^5 | 149 | 600 | 237 | 109 |
| 100 | 64^7 | 316 | 934 | 316 | 159 |

149 is the longest clock with which an attack that comes at once still ends with the window. At that clock a cover of 100 survived our
attack, but the argument does not show that it must, and a promise needs the argument. Three moves a side (256^5) would buy a cover of 80.
That trace has only 2^40 steps, a quarter of what the largest legal batch needs, and its moves are 8 KiB. So the numbers stay at 64, 64 and 130.
