# Editions as packages

## The problem

Release 0.2.0 had one package of rules for two editions, with about 60 tests of the edition in it and around it. The same functions also ran in three modes, for [lanes](lanes.md) and [marks](marks.md).
Edition 2 adds replace, grants, aliases, skips and declared work. Each would have needed a branch for the edition and two for the modes, and a slip in any of them changes an old root.

## The shape

| option | verdict |
| --- | --- |
| A third set of branches | No. Every change of edition 2 would be a change to the code that replays edition 0. |
| Run old frames in their guest images | No. The machine takes up to 1,000 instructions for a unit of work, so a full block is 1.7 billion of them, and it gives no events. |
| A package for each of the three | No. Editions 0 and 1 already share tested code, and parting them could only add mistakes. |
| Shared types in `exchange`, and a new package for the table | No, narrowly. It needs no aliases, but changes about 100 calls in 55 files while others were at work in them. |
| **`frozen` for 0 and 1, `rules` for 2, and `exchange` as the table, with aliases** | Chosen. No caller changed. |

Three things turned out simpler than planned.

- **One view.** Edition 2 writes only what edition 1 left zero, so its view reads both. Edition 0 needs its own for the books alone.
- **One opening.** A new chain's state is written as edition 1's and then taken over. So an upgraded chain and a new one cannot differ in what edition 2 sets up.
- **No new kind of frame.** Reopening, skips, fees and rooms are tagged fields at the end of the upgrade's frame, which history, the audit and the explorer already knew. All are absolute, so the ledger can repeat one.

The guest lost edition 0 and shrank from 48,948 bytes to 38,108, before the new rules.

## Without speculation

Marks, lanes, shards, clerks and the state's undo are gone: [the patch](editions/speculation-removed.patch) has them, and commit a1dfb71 runs them.
Anybody could already switch them off, with one order in a thousand, so no cap rested on them. What is lost is the speed of honest traffic on many cores:
the executor alone took 661 ns an operation on one core, 454 on two and 173 on six. At the default caps, 110,000 a second, one core is busy for under a tenth of the time.
A chain that has raised its caps to near a million a second will notice.

`bench replay --seed 7`, on a quiet EPYC machine without IFMA, three times each in turn with a1dfb71. Both were built with Go 1.27.3. The attacks ran three at once, on 8 cores each.

| | a1dfb71 | frozen | edition 2 |
| --- | --- | --- | --- |
| the exchange mix on 8 cores, thousands a second | 621; 807; 660 | 744; 708; 772 | 724; 688; 725 |
| its processor time, µs a transaction | 12.1; 9.7; 11.9 | 9.7; 10.1; 9.4 | 10.2; 10.4; 10.1 |
| the mix on 32 cores | 797; 1,223; 1,261 | | 819; 745; 793 |
| `queues` at the default caps, the median block in seconds | 0.97; 0.95; 0.88 | 0.81; 1.05; 0.85 | 0.79; 0.96; 0.82 |
| the same, where a1dfb71 has `--one-thread` | 1.14; 0.99; 0.91 | | |
| its slowest block after the first | 1.73; 1.53; 1.29 | 1.08; 1.47; 1.15 | 1.22; 1.30; 1.17 |
| with `--padding`, the median | 0.77; 0.58; 0.63 | 0.60; 0.65; 0.64 | skipped unrun |

The frozen rules gave a1dfb71's root for the mix, and in earlier runs for `queues`, before the attack lost its unfunded orders. On 8 cores nothing is lost, and on 32 a third.
We expected the frozen rules to be much slower without prefetching. At these caps signatures and hashing set the pace, so it does not show. **The drill was not run again.**

## Skipped numbers

Raising the counters is not enough. An empty key cell reads as a full key of account 0, of small order, so anybody could sign for it. The rules now ask whether the cell is empty.
They do it themselves, after the verdict on the signatures, so no checker of signatures has to be right about it. They read the keys only on a chain that has skipped some.

One number serves accounts and keys, since there are never more accounts than keys. A skip is about 2.4 million numbers at the default room, so 250 million allow some hundred restores.
A verifier keeps every key expanded, and so shares one page for all that were skipped. A gateway pays 32 bytes for each, and the index of keys 8.

## Work for each transaction

[SQ3](bugs/SQ3-one-user-spends-others-work.md) needs the frame to say how much work is whose.

| format | bytes | verdict |
| --- | --- | --- |
| a number for each transaction that trades | 1 or 2 for those | The reader must know which operations draw work, and that list grew three times in this edition. |
| pairs of a place and a number | 2 or 3 for those that need any | With the margin, nearly every order does. |
| **a number for every transaction, or none at all** | 1 or 2 each, and none in a frame of payments | Chosen. It follows the last R, so the ledger's header is unchanged. |

The rule that a frame must declare all its fixed work made the rules shorter. A transaction's limit is always 4,096, one counter holds the spare, and the shortcut over millions of unpaid operations is gone.

`leader/doubts.go` stays, for chains of edition 1 only. Without it any user could starve others' orders there at will, where today that takes a stall.

A sequencer of 0.2.0 declares nothing for an expired transaction. If such a frame waited through the pause, edition 2 would skip it. At first the changelog only asked for sequencers to be upgraded first. Now [what has expired needs no work](bugs/RU80-the-upgrade-voided-accepted-frames.md), as in edition 1.

## What went wrong

- **The first reader of extras could have lost a duel.** It returned false for a frame's last transaction if the bytes after it were bad. The retired guests yield that transaction, and load its key, before they look further.
  A witness is made with the present reader, so it lacked that cell. `TestNativeAndEmulatedAgree` found it at once. The frozen rules are not all that must stay: the present reader must yield all that an old one does.
- **The cost of a unit seemed to rise to 1,098.** The tests' idle frame declared no work, which edition 2 skips, so reading each operation had moved from the overhead to the units. The idle frame now has revoked keys, and the ceiling stays 1,000.
- **An order that joins a queue under a grant took 1,275 instructions for a unit.** Grants had been weighed only with orders that open a price, which pay three times the work. It searched the grants twice, and once makes 1,116.
  A cheaper way for the guest to read a fork, while no edit is pending, makes 974. No frame could have been void, which takes 1,450. The largest witness is still that of references; grants add 14% to a sweep's.
- **The hostile operator's fillers are now skipped,** and so use up no sequence number. It had counted them, which would have turned every later attack into gaps.

## Second reading: a cluster of two releases

A loaded chain of a1dfb71 ran with two to three of its five validators, two sequencers, a gateway and a verifier on this release, and the rest on the old one. They agreed through 12 liars' forfeits, and through an amendment and its pause.
The four old nodes and watchers that were left at the switch to edition 2 stopped with the cause. The three nodes went on from their own data once they had the release.

a1dfb71's ledger tests were also made to record their states and blocks. This release gave the same saved state for 95,678 of those blocks, with pauses, backlogs, brakes, amendments and forfeits among them.
The 25 others switched from edition 0 to a toy image, which now counts as skipping an edition. It refused 3,355 bad blocks as a1dfb71 did. Those that it would take were ranked backings and reserves, which no validator signs any more.

That release's tutorial and its Go and TypeScript examples ran on a chain of edition 2. Only the market maker did nothing, and said nothing, since its new key had no grant.
