# Why the check of 41e154f was slow

[That check](41e154f.md) broke NODE-1, and left `archive` and `idle` unfinished. ccf1c5f has the same code. It ran beside fd0fdb2 on the same cores of an AMD EPYC, with [the same seed](ccf1c5f-72463814.txt).
Processor time was read from `/proc` twice a second. Other work had the machine's other cores.

## The two builds on eight cores

Each pair ran once, and nothing broke.

| scenario | build | blocks a second | all validators' processor time a block | slowest starts to vote | processor time of a rejoin from block 0 |
| --- | --- | --- | --- | --- | --- |
| `outages` | fd0fdb2 | 3.1 | 521 ms | 17.8 s, 15.6 s | 8.2 s for 332 blocks |
| `outages` | ccf1c5f | 3.1 | 525 ms | 16.5 s, 15.5 s | 7.9 s for 332 |
| `faults` | fd0fdb2 | 4.7 | 329 ms | 25.7 s, 17.1 s | 9.9 s for 387 |
| `faults` | ccf1c5f | 4.7 | 326 ms | 18.5 s, 7.2 s | 10.5 s for 381 |

The validator's package differs only in how it signs acts, and the archive's in how a file is named and opened.

## What did not finish

| scenario | took | cores used | cores that the checker books | verdict |
| --- | --- | --- | --- | --- |
| `archive` | 385 s | 5.8 | 4 | ARCH-1 to ARCH-7 and BACKUP-1 held |
| `idle` | 496 s | 3.5 | 3 | ARCH-10 held |

`idle` makes about 20 blocks a second even with five cores free, so a fifth slower is past the checker's 10 minutes. Neither ran on fd0fdb2.

These four scenarios use 16 cores, and book 17. So bookings have no slack, and `-cores 46` asked 32 cores for about 43.

## The two builds, starved

Two pairs of `faults` ran on four cores. The second began while the first was still ending.

| pair | build | broken | starts to vote from block 0 | processor time in them |
| --- | --- | --- | --- | --- |
| first | fd0fdb2 | NODE-1, on an old disk, and only once the second pair had begun | 40 s | 9.4 s for 239 blocks |
| first | ccf1c5f | NODE-1, twice | 49 s, 62 s | 11.2 s for 275, 14.3 s for 352 |
| second | fd0fdb2 | NODE-1, twice; NODE-2, for 11 s | 54 s, 55 s | 11.3 s for 231, 13.8 s for 298 |
| second | ccf1c5f | NODE-1, twice; NODE-2, three times, for up to 18 s | 53 s, 54 s | 10.7 s for 211, 12.6 s for 282 |

Each of those nodes had 0.20 to 0.25 of a core, and its threads queued 18 to 23 times as long as they ran. The breaks of NODE-2 were not looked into.

**So the cause is [PC10](../bugs/PC10-slow-catching-up.md), which stays open, and no regression showed.** Both builds break NODE-1 when starved, and spend the same on a block. `decrees` and `split-faults` were not run again.

## New rows

| scenario | rows | on ccf1c5f | on fd0fdb2 |
| --- | --- | --- | --- |
| `half-signed` | RESTORE-7, for UP87 | held | broken, as it should be |
| `last-copies` | ARCH-11 and ARCH-9, for VE60; HIST-5, for VE61 | held | not run |

A draft of `last-copies` did not finish: its liar started after the pruning, and could not replay the chain. Its author made the liar start first, with no second reader.
