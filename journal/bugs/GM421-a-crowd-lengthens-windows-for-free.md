# GM421: a crowd on true roots lengthens every window for free

Status: open

**How it shows.** About 800 stakes that assert true roots can crowd one block in three. Every window then lasts 800 blocks, and R12 holds the exchange to about 43% of its caps. They lose nothing.
The simulator shows it, and [the protocol](../../docs/watchers/protocol.md#what-an-attacker-can-still-buy) had it as a limit.

**Cause.** A window must not close while an honest assertion may be queuing, and the ledger cannot tell such a crowd from as many honest challengers.

**Weighed, and not built.** A fee for an assertion in a crowded block. Honest challengers would pay it too, and one with just a bond could be priced out.

**Test.** `gamesim.TestACrowdPaysForTheWindowsThatItLengthens`, in a game with small blocks, is expected to fail.
