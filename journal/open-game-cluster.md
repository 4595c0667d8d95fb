# The open game on real nodes

## The question

The simulator says that one bond beats any attacker. It has no sockets, disks or processor time. Do real nodes keep up?

Every run is `quayside bench dispute --full-blocks --censors 2` with the flags below: seven validators, two of which leave out the verifier's moves, three sequencers, and one verifier
with one bond. Each had one 8-core Zen 5 virtual machine for the whole cluster, liars included, and was run once with a drawn seed. In none was a false root final or a true one removed.
The referee found the money right, and the traffic had no wrong answer. A clock had 150 blocks at 94e3b72, and 140 later.

## The first runs: 2 s blocks, 3 million accounts and 40,000 a second

The attacked batch had 1.2 million transactions. Add `--false-roots 200 --accounts 3000000 --rate 40000`.

| flags | commit | seed | blocks to decide | most clock used | p99 to `posted` | verifier's memory |
| --- | --- | --- | --- | --- | --- | --- |
| `--style stall` | 94e3b72 | 1509708984 | 300 | 6 | 2.36 s | 3.0 GB |
| `--restart`, in a mix of styles | b7892fa | 413147812 | 300 | 15 | 2.89 s | 3.0 GB |
| `--arrival last-block --style stall` | b7892fa | 451102170 | 440 | 4 | 2.40 s | 2.9 GB |

## The first runs: 400 ms blocks and 2,000 a second

| false roots | flags | commit | blocks to decide | most honest duels | most clock used | mean block |
| --- | --- | --- | --- | --- | --- | --- |
| 200 | `--style prompt`; `silent`; `slow` | 94e3b72 | 300 each | 200 | 31; 0; 8 | 490; 400; 419 ms |
| 200 | `--style jam`; `ambush` | 94e3b72 | 300 each | 200 | 18; 36 | 450; 474 ms |
| 200 | `prompt` with `copy`; `wild`; `cheat` | b7892fa | 300 each | 200 | 32; 21; 29 | 488; 446; 472 ms |
| 200 | `prompt` with `replay`; `flood`; `throw` | b7892fa | 300 each | 200; 200; 100 | 26; 30; 13 | 468; 476; 412 ms |
| 200 | `--restart` | 94e3b72 | 300 | 200 | 21 | 431 ms |
| 200 | `--batches 20 --spread` | 5f13e67 | 300 | 49 | 9 | 400 ms |
| 200 | `--batches 20 --spread --together` | 94e3b72 | **440** | 200 | 16 | 422 ms |
| 200 | `--arrival last-block` | 94e3b72 | 459 | 200 | 18 | 446 ms |
| 2,000 | | 94e3b72 | 475 | 112 | 15 | 413 ms |
| 20,000 | | 94e3b72 | 1,647 | 69 | 11 | 401 ms |
| 1, with 20,000 stakes | `--lie invented-withdrawal` | 94e3b72 | 3,640 | 900 | 6 | 400 ms |
| 1, with 20,248 more stakes | `--crowd --late 280` | 94e3b72 | 3,574 | 1 | 5 | 400 ms |

## What those showed

- The 440 is no fault of the game. To bring all 200 at once over 20 batches, the liars wait for the last to be sealed, which is block 285 of the first one's window.
  So that is a late attack. `--spread` used to imply it, and no longer does.
- The simulator's 1,842 and 3,545 for the two largest attacks are near the 1,647 and 3,640 measured.
- Short blocks stretched by up to a fifth while 20,100 duels ran. Seven validators were each checking 2,432 signatures a block on the same eight cores. At 2 s the cadence held.
- A crowd on the true root is no help to the verifier. It shields the liar, 900 thrown duels to a round, and pays a tenth of a bond for each.

## Every case again

Since those runs, blocks have come to hold references, replay has got waves and lanes, and the brake has changed. So each case was run again, once, with a drawn seed, on a virtual machine of its own with AMD EPYC cores.
None had a false root final, a true one removed, an honest stake out, wrong money or a wrong answer to the traffic. A clock has 140 blocks.

These have 200 false roots, 2 s blocks, 3 million accounts and 40,000 a second, on 7 cores, or 8 for `ambush` and `--spread`. Every block had 300 transactions, blocks came every 2.00 s on average, and nothing was refused.

| flags | commit | seed | blocks to decide | slowest honest move | most clock used | p99 to `posted` | verifier's memory |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `--style prompt` | 4396da8 | 213156769 | 300 | 10 | 29 | 2.61 s | 3.2 GB |
| `--style slow` | 0a25665 | 2435897957 | 300 | 4 | 7 | 2.38 s | 3.3 GB |
| `--style stall` | 4396da8 | 1370228423 | 300 | 5 | 10 | 2.26 s | 3.0 GB |
| `--style jam` | 0a25665 | 1402313641 | 300 | 9 | 15 | 2.66 s | 3.3 GB |
| `--style ambush` | 4396da8 | 983621850 | 300 | 9 | 28 | 2.78 s | 3.3 GB |
| `--style copy` | 0a25665 | 896716308 | 300 | 9 | 21 | 2.66 s | 2.9 GB |
| `--style wild` | 0a25665 | 2460798525 | 300 | 6 | 12 | 2.22 s | 2.8 GB |
| `--style cheat` | 0a25665 | 2213156529 | 300 | 9 | 24 | 3.29 s | 3.6 GB |
| `--style flood` | 4396da8 | 1539586909 | 300 | 9 | 21 | 2.69 s | 3.5 GB |
| `--style churn` | 4396da8 | 1960979828 | **313** | 9 | 17 | 2.86 s | 3.3 GB |
| `--batches 20 --spread` | 4396da8 | 266120289 | 300 | 3 | 8 | 2.23 s | 3.3 GB |
| `--restart` | 4396da8 | 103768036 | 300 | 8 | 21 | 3.23 s | 3.2 GB |
| `--style ambush --arrival last-block` | 4396da8 | 305956490 | 465 | 9 | 28 | 2.31 s | 2.8 GB |

- **`churn` passes 300** because a liar that is out locks a second stake. Those 200 came in mid-window, and had clocks of their own. It is an attack of 400 bonds, half of them late.
- The last row's traffic ended 15 blocks into its duels. The benchmark now keeps it flowing.
- With the whole cluster and the liars on its cores, the verifier took up to 8 blocks to answer, where the argument allows 3. The rest came from its spare.

These have 10,000 accounts and 2,000 a second, unless a row says otherwise.

| attack | cores | commit | seed | blocks to decide | most honest duels | most clock used | mean block |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2,000, at 400 ms | 4 | 4396da8 | 884487177 | 455 | 112 | 15 | 543 ms |
| 20,000, at 400 ms, of which **only 17,500 got in** | 4 | 4396da8 | 1381789542 | 1,554 | 136 | 12 | 435 ms |
| 20,000, at 400 ms | 7 | 0a25665 | 2324384622 | 1,643 | 69 | 13 | 420 ms |
| 20,000 behind one invented withdrawal, at 400 ms | 4 | 4396da8 | 975002691 | 3,435 | 900 | 11 | 400 ms |
| `--crowd --late 280`, with 20,249 stakes, at 400 ms | 4 | 4396da8 | 724729254 | 3,356 | 1 | 6 | 402 ms |
| 200, `--style replay`, at 400 ms | 8 | 36d7531 | 2824569034 | 300 | 200 | 25 | 463 ms |
| 200, `--style silent`, at 500 ms | a share of 32 | 36d7531 | 1088128349 | 300 | 200 | 0 | 500 ms |
| 100 prompt, and 100 that `throw`, at 500 ms | the same | 36d7531 | 878498703 | 300 | 100 | 6 | 500 ms |
| 2,000 behind one invented withdrawal, `--style copy`, at 2 s with 3 million accounts and 40,000 a second | 8 | 36d7531 | 3924777980 | 300 | 900 | 8 | 2,000 ms |
| 200 in ambush, `--standby`, at 1 s | 4 | 0a25665 | 1277337591 | 300 | 200 | 29 | 1,044 ms |
| 22 against `--verifiers 100`, at 1 s, with 1,000 accounts and 200 a second | 8 | 60b4b13 | 384846973 | 300 | 2,200 in all | 9 | 1,016 ms |

At a988c4f, with a clock of 159, `replay`, `silent` and half `throw` each took 300 blocks at 2 s and 40,000 a second (seeds 416611404, 1698799091 and 4229418143; the last shared its machine with a test run).
At 400 ms the ambush in the last block then took 477 (1649952436), and 2,000 liars 506 (977044962). In the run with 900 duels at that rate, all 8,000 moves were answered in one block. Those liars share a lie, and so probably a frame:
[the costly case](#the-most-duels) has only been run as a benchmark.

At 8b582af, with the backlog's lower limit, the ambush in the last block took 488 blocks at 2 s and 40,000 a second, and 32 of the clock (seed 321716132, on 9 cores of a busy machine). Nothing was refused in its 19 minutes, and p99 to `posted` was 2.76 s.

At f809c3e, where plays have a basis, 200 liars met 500 ms blocks and 300 a second on four busy cores. The last block took 468 blocks and 11 of the clock (seed 2774022707), `--restart` 300 and 30 (52206275), and `--batches 20 --spread` 300 and 11 (4080787430).

The four largest attacks ran once more on those rules, at 400 ms and 2,000 a second, on a busy machine. None had a false root final or a true one removed.

| attack | cores | commit | seed | blocks to decide | slowest honest move | most clock used |
| --- | --- | --- | --- | --- | --- | --- |
| 2,000 | 4, shared with tests | 8393355 | 3229353823 | 546 | 6 | 13 |
| 20,000, of which **only 16,723 got in** | 5, shared with tests | 780d497 | 850908142 | 1,728 | 7 | 21 |
| 20,000 | 10 | 780d497 | 1150802238 | 1,960 | 4 | 12 |
| 20,000 behind one invented withdrawal | 4, shared with tests | 780d497 | 3633556452 | 3,787 | 9 | 16 |
| `--crowd --late 280`, with 20,249 stakes | 4, shared with tests | 8393355 | 3423369122 | 4,079 | 2 | 6 |

In the earlier runs, the late verifier's backing landed 357 blocks into the window. The standby's twin was killed 534 moves into its 800. The 100 verifiers made 5,972 moves, and none braked or lost anything.
**100 verifiers against 200 liars did not fit one machine:** its 32 GB ran out as the duels began.

The ledger's work at 20,480 stakes, by `BenchmarkEveryStake` on 4 cores at 60b4b13, three times: 114 to 122 ms to check the pool again, 37 to 39 ms to deal one batch, and 175 to 222 ms to deal all 64.
The simulator's table in the protocol came out the same, and so did its random, weakened and exhaustive tests. The test that moves a running chain passed.

## On separate machines

`bench dispute --attach --full-blocks --censors 2 --style ambush --arrival last-block`, with seed 8596, 3 million accounts, 40,000 a second and TLS. Each validator and sequencer had 2 cores, the verifier 4, and the attack 6.
Validators' links were capped at 200 Mbit/s each way, and the verifier's at 75, which is the least that the docs ask for the game. The links were tunnels, which use those cores too.

| | 8564bb9 | 1db1e67, which [waits longer for a proposal](third-reading.md#1-a-thin-link-cost-honest-proposers-their-turns) |
| --- | --- | --- |
| blocks to decide | 468 | 466 |
| slowest honest move, and most clock used | 10 and 31 | 10 and 29 |
| proposals of moves that missed their round | **108** | 0; four took over a block time, and at most 2.5 s |
| between blocks, on average and at worst | 3.3 and 16.9 s | 2.03 and 3.3 s |
| traffic during the duels | for their first 15 blocks | throughout |
| attempts refused | 984,175 | 0 |
| to `posted`, at p99 and at worst | 10.5 and 17.4 s | 5.3 and 8.3 s |

So 200 Mbit/s now carries the worst ambush, and users wait a few seconds longer while it lasts. Thinner validators' links were not tried on the new code.

### A link that is too thin

The same ambush, coming first, with 500 a second. One machine had the validators and the attack, and the verifier had one core behind 3 Mbit/s. One round of the ambush is 44 MB, or 60 blocks of that link.

At 1db1e67 **the verifier lost on time,** in block 255, and the run was stopped. It said `stale` at once, but that blames a pause or a halt. It raised `slow_link` 128 blocks late, which was about 45 before the loss, and never `low_clock`.
Both were judged only after a block, and none came for four minutes. Our reading is that five downloads of one block shared the link, and each ran out of its minute.

Those alerts now count the blocks that a silence may hide, and a download that honest nodes could not finish gets twice the time. Run again with the same seed, 25657, `slow_link` came with `stale`, 6 s after the last block.
That run was stopped a minute later. Such a link is outside the game's assumptions, and would still lose.

## The most duels

`BenchmarkDuels`, 1,215 duels that enter different frames of 20 full batches at once, on 8 cores. It took 7.4 and 11.1 s [before waves](challenger.md#the-most-duels).

| frames | 0a25665 | 0d5796f |
| --- | --- | --- |
| ordinary | 19.3 and 20.1 s; 100 s of processor time | 18.8 s; 89 |
| the heaviest | 22.7 s; 131 | 19.7 s; 108 |

Memory peaked at 6.3 GiB. The profile gives two causes, both the price of [waves](waves.md), which replay needs:

- **Hashing is 40% of it.** A store keeps no hashes within a group of 8 cells, so each changed cell costs 15 where it cost 4. Each cell of a witness cost 22 more, one at a time. Those are now done in vectors, and stale groups are prefetched.
- **One thread runs half a wave again for each witness,** since the journal no longer has each frame. That is a quarter of the wall time, and the hashing waits for it.

So a fifth of the processor time came back, and the 11 s did not. Keeping every hash in the probe should give about 17 s for 500 MB more, and two probes side by side about 13 s for twice the memory. Those are estimates, and neither was built:
a duel needs two passes, so it spends about 14 of its 72 spare blocks, and they would save 3 to 7.
