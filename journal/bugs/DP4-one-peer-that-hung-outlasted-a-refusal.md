# DP4: one peer that hung kept a validator from a chunk for 30 s
Status: fixed

**How it showed.** Found by reading [CN11](CN11-one-late-validator-paused-the-ledger.md). Two mock peers had the chunk and answered 429 at first, and a third never answered. The fetch failed after 30 s, with no byte received.
By CN11's rule a validator is stuck after 6 s of that, and loses its turn. Honest peers do answer 429: of a block with over 128 chunks, some are read from the disk, and those downloads have 64 seats. A broken connection had the same effect.

**Cause.** A fetch asked each peer once, and began again only when all had failed.

**Fix.** While any request is open, a peer that was busy or out of reach is asked again every quarter of a block time. One that lacks the chunk or sent a false one is not.

**Test.** `ledgerclient.TestPeersThatRefusedAChunkAreAskedAgainWhileOneHangs`.

**Cost.** A dead peer is dialled twice a second for each chunk that is slow to come.
