# A 7-day window

Quayside refused the real window. Only 64 batches could be open, and backing each of a week's 20,160 would have taken 413 million entries, or 30 GB.
And a longer window bought nothing, since a lone verifier that was cut off for 91 blocks still lost. The aim was one verifier with one bond that bears 3 days of outage in any pattern, with a bound under four weeks.
[The protocol](../docs/watchers/protocol.md#a-long-window) has the rules that won.

## Games that lost

Each was played on the production game, with 20,000 stakes, by liars who chose each round together who would stall and who would pay. A block stood for 20 minutes, and had no limit on space.
`long-window/allowance.patch` has that model and most rivals, and `hearings.patch` the first. Each applies to a1dfb71 alone, and `one-game.patch` goes on top of the model.

| design | what happened |
| --- | --- |
| **allowances, rounds and weighted rows** | The worst found was 15.0 days, or 18.7 with 3 days of outage. With 2,000 stakes it was 12.0 and 16.0. |
| two hearings days apart, with clocks of 40 minutes | One cut of 41 minutes made a false root final if the verifier had one bond, and two did whatever it had. It was quicker, at 14 days. |
| 19 lives, one lost in each stalled round | A round of 12 hours buys 4 of outage, where an allowance buys 8. It took 58 days at tables, 37.5 when dealt by lives as in Cartesi's Dave, and 28 in rows. |
| clocks of 3 days, and no end to a round | 28 days, with only one side stalling. |
| allowances at today's tables | 28 days, with 20,000 stakes on two roots. |
| rows with no weights | 34 days. |
| a full allowance for late backers | One bond bought 4.5 days. |
| a charge for each stalled duel | One outage was paid for many times. The verifier lost 13 of 300 games. |
| upgrades that hold nothing back | An old and a new period could be final in one block, and the new image could then rewrite unpaid withdrawals. This was only argued. |
| 64 periods of 4 hours | 1.3 million duels could run at once. This was only counted. |

We also tried to keep one game, with rounds and rows at 300 blocks too. With no room the clock had to be 3,232 blocks, and not 159. With a room it was the tables again, but slower:
2,000 liars who stall took 1,754 blocks, against 503. So both deals stay.

Two faults were found only by a later reader of the design:

- **A slow verifier loses with no outage.** Each round drops its duels, and nothing caps them. With slow moves that took 8 hours in all, a false root was final; 7 survived. Letting dropped duels resume still lost at 20.
  20,480 liars scaled to 9 hours, so S fell to 2,048, and the bond rose tenfold.
- **A new verifier cannot bear 3 days.** It has no allowance in old periods, and two cuts of 140 minutes took both its bonds. So the old one stays for a week.
  The other mend is that a lost clock puts a stake out of one period only. We did not build it: the old verifier must stay until its own periods are decided anyway, and one fine would then buy a thrown duel in every period.

## What changed in the building

| the design had | it became | why |
| --- | --- | --- |
| periods with numbers of their own | a period goes by its last batch | Every entry, event, proof and read still names a batch, and the root after it. With two kinds of number, each of some 150 uses could have taken the wrong one, and no test at 300 blocks would have shown it. |
| empty batches after a period's last | padding, which the game steps itself | No machine and no proof of a batch that does not exist. |
| the ledger keeps each undecided batch's record | it keeps each period's last, and a Merkle root of the rest | Hashing 20,160 records took 15 ms a block. A running digest mends that, but each checkpoint would still have held 1.25 MB, and a verifier keeps one for every batch. A step proof is now up to 448 bytes longer. |
| a restart fetches the ledger, and moves before it replays | a scout leaps to a validator's checkpoint | The first stage queues each block for replay, and so could get only 4,096 blocks ahead. At 0.7 of a block time, an outage of a day would have cost 3.3 days of allowance. |
| data goes straight on through a decree | it stops for 5 blocks | The pause already drains the inbox and the sequencers, so that nothing accepted under old rules is posted under new ones. A hold only ends it early, and no sequencer or client changed. |
| no decree is scheduled during a hold | one that falls due is put off | Two can be pending before the first begins, and the second would have paused trade for two weeks. |
| waiting moves are sent again every 100 blocks | every block, as before | With S at 2,048 they come to 4.5 MB at most, against 2.7 under a short window. |

A verifier's checkpoint held every undecided batch's root, story and frame counts, which would have been 190 MB for each seal. The chronicle now has one story for each period, and roots and records go to a waypoint every 128 batches.
The frame counts of a period's earlier batches are dropped. So a deciding step there names its batch and frame, but not its transaction's number.

## The full length

`go test ./internal/node/verifier -run TenDays -week` played 453,601 blocks at the real terms in 423 s, on 3 shared cores. It had the real ledger and verifier with 200 accounts, 200 liars on the first day and again on the tenth,
a thief during an outage of 3 days, and a late joiner. The verifier came back with 21,611 blocks of allowance, which is the six free clocks. Blocks wait for the verifier there, so catching up cost it nothing.

| one run | day 1.5 | day 10.5 |
| --- | --- | --- |
| the verifier's heap | 31 MB | 50 MB |
| its restart | 49 ms | 198 ms |
| its mean time to work out a move | 0.33 ms | 1.11 ms |
| the ledger's median time for a block | 29 µs | 40 µs |
| the ledger's state, with 200 liars' chains through 1 period and through 8 | 39 KB | 149 KB |

The aim was growth of under a fifth, and on so small a state each misses it. With 3 million accounts [each holds](../docs/operators/sizing.md#what-does-not-grow), with no change to the code. That run had no liars.

## Real processes

`go test ./e2e/operate -run Outage -week` lost three times, which is [GM73](bugs/GM73-a-returning-verifier-caught-up-before-it-moved.md).
The first attempt made catching up cheaper: the chronicle had encoded every duel at every seal, and 2,200 blocks then took 4.2 s in place of 6.4. It still lost. Not catching up at all won:

| one run each, with 201 liars | rounds | duels | out by proof | out on time | blocks to the decision |
| --- | --- | --- | --- | --- | --- |
| frozen at once | 8 | 50,551 | 201 | 0 | 15,120, which is the window |
| in 8 slices | 11 | 35,930 | 188 | 13 | 15,120 |
| at once, with an upgrade | 8 | 32,301 | 200 | 1 | 15,120 |
| in slices, with an upgrade | 10 | 80,897 | 197 | 4 | 15,120 |

## The clock

2,047 duels in 38 minutes of real traffic took 103 s, which looked like ample room. It was misleading, since 27 duels shared each batch. Timing the parts of one far move gave [GM74](bugs/GM74-a-weeks-slow-moves-passed-its-clock.md).
All of these are scaled, for the worst case, against 114 minutes that block space leaves:

| option | the slowest move | why not |
| --- | --- | --- |
| as built: 8 cores, 1.1 GB/s, two sweeps | 330 minutes | |
| the probe stays for the witness | 165 | kept, but not enough |
| and reading 24 files ahead, in place of 8 | the same: 818 MB took 0.70 s, against 0.74 | the disk was the limit |
| and 512 stakes | 107 | four times the bond, with no slack |
| and 1,024 stakes, with a clock of 168 minutes | 126 | twice the bond, and a bound of about 26 days |
| **and 16 cores, with 2 GB/s** | **85** | The machine costs far less than the bond. Its disk holds 31 TB, so it is several drives anyway. |

The check is in the commands and not in the ledger's rules, which would fix today's hardware in every later block.

### Two hours, on a full state

The formula had rested on a small state and on minutes. So `BenchmarkFullWindow -swell 100 -batches 240 -duels 2047 -cold` traded 288 million times on 104 million cells, which was all that the disk had room for.
It had priority on 16 cores, at a load average of 130 to 550, so the times are upper bounds.

| step | seconds | processor seconds | the formula allows |
| --- | --- | --- | --- |
| a block | 0.29; the slowest 17 | 0.55 | |
| a restart | 31 | 73 | |
| a move alone | 9.5; the slowest 26 | 21 | |
| hashing and answering at one stop | 0.35 | 0.95 | 0.83 s |
| the third splits of 2,047 duels; their witnesses | 224; 130 | 510; 360 | |
| 2,047 whole duels | 411 | 1,151 | 1,700 s |

So the clock and the caps stand. The duels still shared batches, 8 or 9 to each, and ordinary trade changes less between two stops than an attack does. A week of those stays scaled.
The disk gave 0.66 GB/s, a third of what the formula asks for.

## 200,000 a second

The window allowed 55,000. Edition 4's prices let 1,120,000 gas serve 200,000, with the hot skew too. No rule changed for what follows.
All was measured on a 2.6 GHz Zen 4 virtual machine, at a load average of 40 to 480 on 32 threads, whose host withheld up to 40%. So processor time and bytes count, and seconds do not.

### The two limits

| | the work | the hardware's limit | at `200k` |
| --- | --- | --- | --- |
| catching up | the slowest block, in 0.67 s | one thread at 0.5 µs a unit: 1.33 million gas, or 245,000 a second | 0.56 s |
| a sweep | 518,400 blocks of journal and 2,047 stops, in 90 minutes | the stops take 23, and 8 GB/s then crosses 32 TB: 1.8 million gas | 65 minutes |

So the thread is the nearer limit, and no larger machine moves it. 8 GB/s is about 600 million cells a second, or 80 GB/s of memory traffic, so much more disk would not help either.

**The 0.5 µs is not confirmed.** [The search for slow blocks](against-edition-4s-prices.md) had 0.39 in its best rounds. We had no idle cores. `bench replay --caps 200k --splinters --forged-every 16`, on 8 threads at a load average of 165 to 230, gave:

| 10 blocks, one run each | processor seconds for a block: the rules' thread; all | the formula allows |
| --- | --- | --- |
| `prongs` | 0.78; 5.2 | 0.56; 5.5 |
| `duds` | 0.81; 4.5 | |

There each thread shared its core and its memory. At 0.4 of a block time, 3 days take 1.2 to replay, and A7 takes the excess from the newest period's allowance. So the default stands.

### Bytes

`BenchmarkAttack`, at 1,050,000 gas and 420,000 signatures. The first two rows' attacks had 3 million accounts, and the rest 500,000.

| attack | bytes of journal a unit: edition 4; edition 3 |
| --- | --- |
| **`bales`** | **29.6, or 30.3 on a swollen state; 16.9** |
| `stubs`, `tines`, `prongs`, `snipes`, `tips` | 25.7, 20.4, 19.4, 17.6, 6.2 |
| `combs`, while it builds | 28.3 |
| `queues`, `singles`, `cancels` | 22.1, 21.4, 15.2; 15.4, 8.1, 7.7 |
| `depths`, `lanes` | 20.3, 17.5 |
| `references`, `transfers` | 10.8, 6.8; 12.6, 4.5 |

The slowest attacks are not the largest. Their frames are light, so a frame group has one journal, in which a price's changes cancel out.
`bales` has the fewest orders to a signature that make a frame heavy. By hand, richer makers would add 2.5 bytes, and mixing light frames with the heaviest 2 more.
So the formulas allow 35. That was [GM985](bugs/GM985-journals-were-larger-than-reckoned.md).

### Crossing

`BenchmarkPatch` applies 256 MiB of frames' journals on two cores. Each cell has two runs: processor ns for a byte, and in brackets the GB/s that the longest chain of tasks allows.

| | one chunk | 256 chunks | 1,024 chunks |
| --- | --- | --- | --- |
| before | 0.72, 0.62 (1.4, 1.8) | 5.4, 5.3 (11, 12) | 9.6, 7.6 (6.4, 5.8) |
| [blanks for a busy chunk](bugs/GM986-one-core-crossed-a-busy-chunk.md), and fetching cells ahead | 1.4, 1.3 (9.4, 12) | 3.5, 3.5 (18, 14) | 9.3, 9.7 (6.7, 5.9) |
| **and gathering short sections** | **0.92, 0.83 (13, 11)** | **2.3, 2.5 (24, 19)** | **4.4, 4.0 (9.6, 8.9)** |

Fetching cells did nothing for short sections, where the misses were on the journal's own pages. Gathering copies each chunk's entries together while they are still in the cache from sorting.
The last column passes the 3.5 ns that the formula allows. We know no attack that reaches it at 35 bytes a unit: payments spread that widely, but write a fifth as much.

A window of 150 blocks of `bales` had 4.8 GB of journals, 3.2 of frames and an image of 2.5. A state at half of its limits was all that the memory allowed. `BenchmarkFarMoves` went to eight places in it, from a cold cache:

| processor seconds for a move, one run each | before | after, with `-deep` |
| --- | --- | --- |
| crossing 1,923 MB | 11.0, or 5.7 ns a byte | 6.5, or 3.4 ns |
| of which in the kernel's reads | 2.5 | 0.15 |
| hashing there | 1.0 | 1.0 |
| the roots and the witness | 3.0 | 2.2 |

A block of it took 4.4 processor seconds. A later run on 8 quieter cores crossed at 3.2 ns a byte and 1.6 GB/s. On 16 threads, `BenchmarkPatch`'s three columns ran at 6.8, 4.0 and 1.8 GB/s.
So the formula's 8 GB/s on 29 cores is **scaled**, from 4.0 on 16. Nothing has read a disk that fast.

`BenchmarkWholeDuels -duels 48` played the last three turns all over that window, from a cold cache, in 120 processor seconds and 20.7 GB. That is 2.5 for a stop, where the formula allows 19.
But those stops were 3 blocks apart, and not 253, and the state was a third of the largest.

### Whether the gas is enough

A sequencer counts on the cap less twice the inbox's intake, which is 858,000 gas, and 400,000 hot transactions declare 1,080,000. But the ledger gives chunks whatever the inbox leaves.
`bench cluster --caps 200k --skew hot --rate 40000 --block-time 10s --set limits.inbox_work=131072` offered those 400,000 a block for 10 blocks. None was refused, and none whose block was seen waited over 11.1 s.
The run as a whole failed, since its verifier had too little of 8 shared cores to report the last 449,069 in time. No cluster has run at 2 s blocks. While the inbox is full, about 160,000 a second fit.

### Not built

These were only worked out.

| option | why not |
| --- | --- |
| Leap by images | The stops are 10 GB of journal apart, and the largest image is up to 11.7 GB. The route takes an image already wherever that is less. |
| A net journal for each block or hour | It shrinks attacks that come back to the same cells, as `bales` does. But an operator with 162 million cells need not come back between two stops, so the worst case keeps most of its bytes, and the disk grows. |
| Keep each batch's page hashes, and cross only the pages that a move needs | The third split needs a frame group's roots, and a heavy group changes most pages. |
| A first splitter that keeps a whole group's witness, to end GM74 | It is up to 64 witnesses at each stop. At `200k` two sweeps now pass the clock by 10 minutes, and not by 52. |

So a move's time still grows with the window's bytes. Only a game with fewer distinct stops would end that.

## Withdrawals at a week

200 a second for 8 days are 138 million cells and deeds: 32 GB in a verifier, and 7.7 GB of the ledger's state. The aim that only disk grows is **missed** here. We bounded both instead, at 12 a second. Two redesigns were worked out, and [neither was built](outbox.md):

| design | why not |
| --- | --- |
| The rules fold each 512 withdrawals into one hash, and the ledger keeps a running hash of each page's deeds. A payout supplies both lists. | Payouts go in order, so one lost list would stop them all for good. Today the final state alone is enough. Snapshots would carry 8 days of deeds, and a stranger could lengthen any page's list. |
| A purchase reaches the rules as a frame, which cancels the sold withdrawals and makes one for their buyer. Unsold ones move from a ring to a dense list. Only a sale across a period's end needs a deed. | It loses no data, and is the one to build. But it needs a new frame, route and kind of payout, and `paid`, `sale` and a provider's exposure would have to come from history. Unsold withdrawals would keep their bound. |

## Starting later than the final state

| who | starts from | what lost |
| --- | --- | --- |
| a sequencer with an empty disk | a listed verifier's last image, unless another disputes its root | A peer's checkpoint. After a gateway's key is stolen, all three sequencers have the same wrong state. |
| a verifier with a damaged checkpoint | its last waypoint | Rebuilding pages from the engine's files. The chronicle is in none of them. |
| a verifier after a restore | hard links to its old files, through the last waypoint before the cut | Moving the files back, which would break the record of what was lost. |

A restore that undoes a decision still replays from a keepsake, since that period's files have gone.

## Wrong guesses

- The first simulator run with liars in the window's last block passed with no duel at all. The last two blocks were the censors', so the liars were late. Each row now checks that all its liars got in.
- A forged story's later batches had noise for their roots. That did no harm while each batch had its own duel, but a period's first split must end at the root that was backed, so the thief could not move.
- Sweeping stale checkpoints and pages at every seal also swept the file with which a test fills the disk.
- The simulator's stalling liars act alone, and take 9.9 days where the model's took 16.0. Its checker holds every round to 5/8, so it does not depend on finding the worst.
