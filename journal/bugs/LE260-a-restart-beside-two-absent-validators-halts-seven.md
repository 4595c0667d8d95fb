# LE260: a restart while two of seven are down halts the ledger until all are up

Status: open

**How it showed.** In a second reading of [DK11](DK11-two-liars-and-a-lost-disk.md), whose cost it is. On seven real nodes, once, two were killed and a third restarted. The ledger stood, also with six up on sound disks, until the seventh came. Nodes of 80eb7e1 went on after 4 s.

**Cause.** A starting node cannot tell its disk from an old copy, and so waits for five peers that are in no doubt. To go on would risk a fork.

**Test.** `validator.TestARestartWhileTwoOfSevenAreDownHaltsNothing` is expected to fail.
