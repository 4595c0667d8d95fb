# A floor, high caps, and a brake

A million operations a second needs 2 million signatures and 10.5 million units of work in a block. [Hostile work](hostile-operator.md) of that size takes a verifier
several block times, so caps that are always safe cannot allow it. [The brake](../docs/watchers/brake.md) lets a verifier impose the safe ones when it needs them.

## The rule, and what was dropped

The first design gave a brake a height, a life of 70 blocks, a fixed span of 90, a counter for each stake against replays, and a delay on the stake's release.

| choice | why |
| --- | --- |
| A brake names only its last block, and is refused unless it adds to the braked time | A replay then does nothing, and an old one has expired. The counter, the life and the delayed release all went. Two machines with one key sign the same bytes. |
| It names no stake | A verifier that needs it most has an old state or none. With a tag from an old state, its brake would fail just then. The ledger picks the key's oldest stake, or locks one. |
| It must be the block's first game transaction | A draft checks each against the state at the block's start. A proof or a release ahead of it could take its stake away. |
| The block's fields stay the high caps, and the floor is the new one | Every reader of the old fields wanted the most that a block can hold, and a founder who raises them stays safe. |
| The ledger counts high blocks | The design had the verifier add up each signed block's totals ahead of replay, which is a second follower. Two counts give the same number with one small call, made only while it is behind. |
| The debt stays | Without it a bar is useless: a griefer releases its bond and locks it under a new key, for nothing. A fee from the balance would stop a verifier that has exactly one bond. |
| R12's limits are derived, and not set | They follow from the window and the ratio of caps to floor. The first exists so that 200 liars in a window's last block, who cost 208 blocks, slow a full chain and do not stop it. The stretch between them was 300 until a second reader found that a free crowd, which makes windows 757 blocks long, stopped a full chain for 35 blocks in 3,000. It is now 457. The crowd still slows it, for nothing; ending that would double the journal. |
| The floor has 9,216 frames, and not 16,384 | A forged frame is checked alone. At 52 signatures a frame that took 6.3 µs each. 8,192 was refused by the rule that one decree can only halve a chunk's room, which a test on a running chain found. |

## What attacking it found

1. **A late replay made every move late.** The follower waited for room in a queue of 512 MiB, which is five high blocks. A verifier 60 blocks behind would have seen each of its four turns
   55 blocks late, with 72 to spare in all. The design counted only the lateness of a backing. The follower now lets a block's bytes go and replay fetches them again. Spooling them to disk
   was the other way, and would have taken up to 6 GB of the disk that is already the limit.
2. **Seven high blocks, for ever.** With "brake at eight waiting", an operator posts one whenever six wait. In the simulator, with high blocks at 4 block times and the floor at 0.95,
   the verifier was 227 blocks behind after an hour and had never braked. It now also brakes at 30 blocks behind with any high block waiting, and stays within 51.
3. **A verifier that is a little behind never surveyed.** Replay skipped the survey whenever another block waited, so a window's surveys could all fall on a duel's clock. The unsurveyed data is now bounded,
   and the cost shows as lag, which the brake handles.
4. **Old high blocks made a joining verifier pay.** It would have braked a quiet chain for as long as it took to replay last month's burst. It now begins only if more are coming.
5. **The highest count is not the safe one.** One faulty validator with a large, constant count hides every rise. The verifier takes the third highest of five or more answers, and with fewer assumes that the count is rising.

The simulator (`gamesim.TestPaced`) adds an operator, a replay with costs, outages and griefers to the production game, and checks every debt by its own arithmetic.
Its checker had assumed that every stake has backed something, and so waits for a crowd before its release. A stake that has only braked was never in that queue.

## Braking less

"Eight high blocks waiting" made a restart cost the rate. At 500,000 a second a verifier that was killed for 15 s [came back 18 blocks behind and braked](million-cluster.md#under-attack), though it had caught up
31 s later. The count was the fault: those blocks held 1.7 floors each, and the rule priced them as if they were hostile and at the caps. It was also why a brake ran for 70 blocks: so that it would outlast an outage.

| design | verdict |
| --- | --- |
| Go by the measured rate alone: do not brake while the lag falls | Unsafe. The operator lets the verifier gain on cheap blocks while it fills the queue behind them. The rate says nothing of the blocks that wait. |
| **Go by their weight,** which the ledger already had for R12 | The floor's own promise then bounds their time, with no measurement. One sum replaces the count. |
| One limit, of 80 | A verifier that is up would sit 56 blocks late under attack, and meet a restart and its duels from there. So it also brakes on 40 more than its least, which is the measured rate's only part. |
| Know a standby by the stake's backings | With `share_batches` any place backs every root, so that says nothing of this machine's own batches. It is also up to 15 blocks old. |
| Ask the standby | It needs addresses, and trust in the link. |
| **Signed heartbeats, through the validators** | No setting, and nothing to trust. It costs a signature check in each validator every third block. |

The first version never braked beside a standby that kept up. A second reader showed that a slow machine then fell behind without limit, so that the pair was one machine again, and nobody was told by a brake.
They also showed that a standby which reached only a faulty validator could silence a good machine. So a standby now excuses only the arrears of an outage, while they fall, and signs only when most validators answer it.

A pause looked like slipping, since the least arrears were 0. It now counts as a start. The price of the short brake is that an outage which begins while braked is no longer covered for 70 blocks.
In the simulator a verifier with no margin at the floor is then 229 blocks behind after an outage of 60.

## The floor's size

This section and the next are of the floor at 300,000 a second. [Raising it](floor.md) came later.

The first attacks on edition 1's books found that resting an order at a new price is the dearest work, and not filling one. At 4.5 million units on 8 cores, such blocks took 2.7 to 4.2 s and the mean
was 2.2. Charging more work for a new price was the direct fix, and was not taken, since it changes outcomes. Better prefetching, and a floor with fewer frames, brought the mean to 1.24.
The aim was a slowest block of 1.4 s, and it is missed: [the slowest](../docs/watchers/drill.md#attacks) is 2.9 s on 8 cores. A run on 16 busy cores was no faster, and says little.
We first kept the floor at 425,000 a second, since the engine's mean was under a block time, and meant to state 16 cores for it. That was a guess, and it was wrong twice. The engine is not the verifier:
with its follower, survey and history it took about 2.0 s on 8 Zen 5 cores. And with 16 Zen 3 cores, offered a block each second, it took 1.85 s on `cancels` and 1.5 s with padding, on a host that other tenants shared.
Neither has slack, so the floor is 300,000 a second, and the aim of 400,000 is missed too. The limit is resting an order at a new price for 4 units of work.

Fresh keys no longer matter: 1.28 s a block against 1.24. Unpaid padding adds 0.3 s to `cancels`, and makes the worst mean known.

## The drills

The first had 40% of the caps, on one 8-core machine with 4 cores for the verifier: 49 blocks behind at most, and 44 of the clock. [Those at the default caps](../docs/watchers/drill.md) used 28 to 57 of 140,
so the clock stayed. A longer one would let 200 stalling liars who come after a window's 32nd block outlast it.

The run over four batches showed two things. After its restart the verifier had no high block waiting, so it let its own brake lapse at 76 blocks behind, and two more high blocks got in. It now renews a running
brake whenever it is 30 behind. And replay stood still for about 60 blocks while late moves had the cores, which is where most of that lag came from.

## What is left

- A verifier that is down cannot brake, and must later replay every high block of its outage.
- Any accounts can send slow work through an honest operator, and so run up a verifier's debt. Only a decree forgives it.
- Replay gives way to late moves for up to half a window, so a starved verifier can be over 100 blocks behind while it still wins. [One was](floor.md#the-drills), by 164.
