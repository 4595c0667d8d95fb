# Replacing ranked duels with the open game

## How ranked duels failed

The ranked game ended every dispute in 562 blocks by hearing only the largest stakes, and letting the highest survivor win. It was safe while fewer than 64 stakes outranked the verifier.
We had written that down as an assumption, and kept a control in the simulator that broke it and lost. But the promise has no such clause. On a real cluster,
`bench dispute --false-roots 200 --richer 200 --style stall` made a false root final, and on a devnet 512 stakes were paid an invented 1,000,000 USD without making a move.
Charters were no answer, since the operator hands them out.

The cause is general. A proposer cannot tell the true claim from the false ones, and a fixed number of blocks holds a fixed number of claims. So a fixed bound and safety go together only if something
limits the claims. Rank did that by not hearing the poor. The open game lets the money supply do it. [The protocol](../docs/watchers/protocol.md) has the result.

## Who packs the moves

200 stallers end inside one window only if the verifier meets them all at once. The ledger does not know who the verifier is, so that is 20,100 duels, and 136 slots a block cannot carry them.

The plan was for each stake to sign a list of its moves, with a last block, and to take one slot for it. That needs a *place* for each list, a rule that the proposer attach exactly the listed moves that are due, a rule against
young moves riding with old ones, and care that two machines with one key do not cost each other their place. Its argument counts two splits a duel and a wait for stale lists, so it needs a lane of 16 MiB.

All of that follows from counting slots by stake. We first tried to keep that and drop the lists, by letting the proposer group each stake's signed moves. On paper it fails both ways. If a stake's place is its oldest turn, a liar with
200 old moves shows one a block and holds its slot for ever. If landing sends a stake to the back, a faulty proposer lands one honest move and starves the rest.

So the proposer packs signed moves of any stakes, oldest turn first, as the operator packs trades into chunks, and the scarce thing is their bytes. The ranked game's argument then carries over unchanged: each other duel goes ahead once.

| | lane | a proposer's link | clock needed | spare | 200 stallers | new rules for players |
| --- | --- | --- | --- | --- | --- | --- |
| a signed list for each stake (a model; not built) | 17 to 30 MB | 550 to 1,000 Mbit/s | 90 | 60 of 150 | 300 | lists, places, expiry, one signer at a time |
| one move to a transaction | 0.3 MB | 10 Mbit/s | 80 | 60 of 140 | 431 | none |
| **the proposer packs** | 5.3 MB, and 0.8 of backings | 200 Mbit/s | 68 | 72 of 140 | 300 | none |

Links are worked out from the bytes, and not measured. Packing is `ledger/bundle.go`, about 125 lines, and the verifier and the liars sent their moves as before. It costs a signature for each move, which is 5% more bytes,
and up to 2,432 checks in a block for a node that has not seen them.

`go run ./journal/open-game` plays the production rules with other lanes, against two censors. The first rows shrink the rooms to keep 60 blocks of a clock of 140 spare, and the others change the clock.
A lane of 136 stands for one move to a transaction, though it counts a proof as four. The last columns are the blocks to decide, with the most honest clock used.

| load of a block | MB | seats | clock | spare | 200 stall | 200 in ambush | 2,000 stall |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 136 | 0.3 | 46 | 140 | 60 | 431 (9) | 423 (26) | 2,405 (12) |
| 512 | 1.1 | 90 | 140 | 60 | 426 (7) | 413 (37) | 1,000 (12) |
| 1,024 | 2.2 | 138 | 140 | 60 | 426 (7) | 413 (33) | 721 (9) |
| 512 | 1.1 | 211 | 344 | 60 | 354 (8) | 518 (172) | 1,057 (11) |
| 1,024 | 2.2 | 211 | 208 | 60 | 300 (3) | 309 (99) | 650 (12) |
| 2,048 | 4.4 | 211 | 144 | 60 | 300 (0) | 300 (42) | 455 (11) |
| 2,432 | 5.3 | 211 | 140 | 72 | 300 (3) | 300 (47) | 440 (9) |
| 4,096 | 8.9 | 211 | 112 | 60 | 300 (3) | 300 (34) | 356 (9) |

We first shipped 2,048 with a clock of 150. But 200 liars in ambush in the window's last block then took 494 blocks, against a target of 500. At 2,432 the longest wait falls from 18 blocks to 14, so a clock of 140 has more to spare and ends sooner.
Below 2,048 the liars outlast the window, or the guarantee does. A chain on thin links can still be founded on any row.

## What else changed from the plan

- **Rooms.** The plan's load, d + 31 × min(d, n), priced slots, and allowed 900 duels among many stakes. Ours prices bytes, and allows 5,697, with 900 for any one stake so that a verifier's work is the same.
  20,000 liars in the last block took 7,525 blocks in the plan's model, at its worst style, and take 1,842 here in ambush. The proven bound is no better, since liars behind one root must still be beaten 900 at a time.
- **Backings get 160 slots, not 64,** because moves now need 11. That paid for the next change, and still cut the longest window from 820 blocks to 757.
- **Rewards are paid at once.** The plan held them until a release, so that a bond could not queue twice. A verifier would have had 20,000 releases to sign. Half of each forfeit is burned, so the queue is at most twice the stakes, and the bound counts that.
- **A release waits only after a crowd.** Three calm blocks prove that nobody honest is still queuing. The plan made every release wait 448 blocks.
- **A backing names its last block,** and not a height that the ledger has reached. Only its signer is hurt by a distant one, and a lagging validator now refuses nothing.
- **The open batches need not span the longest window.** Requiring that refused a window of 600, which the docs give as an example. What is lost is that a crowd can slowly grow a backlog on such a chain.

## What attacking it found

- **A stranger could have stopped every old verifier.** The plan let anyone `reserve` money before the decree. A node of the old release stops at a transaction that it does not know, so one reserve, sent after the validators had upgraded and before
  the verifiers had, would have left the chain unwatched. Reserves now begin only once a decree is pending. The price is a second decree for a chain that needs one.
- **A late link must not cause a deal.** Otherwise a stake could cut rounds short after the window had closed, and the argument for the bound would fail. Only a live backing does.
- **A true entry can be removed,** if its stake lied in an earlier batch. That is no removal of a true root, but the audit and the simulator had to learn it.
- **A validator's data must give way.** Its learned limit covered chunks alone, so a full game lane on top could make it miss its round just when moves were waiting.
- **One bond could fill a validator's cache,** by renewing a backing of 64 entries. The cache now keeps only moves.
- **Moving a chain with a window of 100 gave it a clock of 46,** since the move scaled the game down as tests do. It showed on a cluster that the released binary had founded. The move now keeps the whole clock.
- **Our liars lost on the way to their batch.** They had to back earlier true roots, and defended those with their false story.
- **The simulator missed two weakened rules:** newest move first, and backings by the age of the stake. No style of ours starved the verifier for long enough. It now checks what the argument counts on, that nothing overtakes twice, and catches both within 60 seeds.
  The same runs showed that its first sum of the load was too high, since it let a proof in one room count against the stakes of another.

We found nothing against R12 that threatens safety. It does stop forced transactions too, so an upgrade's notice can run out during a long dispute. Withdrawals cannot be paid then either, and validators should cancel it.

## The ledger's work

`go test ./internal/core/dispute/game -run xx -bench EveryStake` has all 20,480 stakes on 64 batches, on two cores of a busy EPYC virtual machine.

| in one block | time |
| --- | --- |
| checking a pool of 20,480 backings again, and building the lane | 102 ms |
| dealing one batch of 20,480 roots, and hashing | 34 ms |
| dealing all 64 batches, and hashing | 184 ms |

The last was 524 ms, on a busier machine, while the deal sorted every backer. It now sorts only those who have duels elsewhere.
