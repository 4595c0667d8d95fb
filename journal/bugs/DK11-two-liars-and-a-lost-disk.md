# DK11: two liars and a lost disk can fork a ledger of seven
Status: open

**How it shows.** Two validators are away with the last blocks, two have missed them, and two deny them. The seventh starts on an old or empty disk, and the five sign those heights again.
One liar does the same to a devnet of four.

**Cause.** Two quorums of seven share three members. A lost disk is the third faulty one.

**Why no rule closes it.** The starting node sees exactly what it would if its disk were sound, all that it hears were honest, and the two silent validators were the faulty ones. There it must vote, or two faulty validators could
halt the ledger for good at any restart. [DK10](DK10-a-liar-and-two-lost-disks.md)'s rule waits in every case beyond that one.

Nor can waiting help once the liars hold the only copy of a block, because every honest validator that signed it has lost its disk.

**Test.** `validator.TestTwoLiarsAndALostDiskOfSevenDoNotSignAgainWhatTwoAbsentValidatorsHold`, expected to fail.

**What an operator can do.** Start a node on an old or empty disk only once the absent validators are back, or known to be lost.
