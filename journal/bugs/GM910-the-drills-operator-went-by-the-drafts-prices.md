# GM910: the drill's operator went by the draft's prices
Status: fixed

**How it showed.** A drill of 7a8a691 at `400k` looked better than any before it. The challenger was never over 41 blocks behind, never throttled, and held 10 GB where it had held 29. It failed only
the sum for the largest state, at 36.6 GB of 36, and that led to the opening state: 33 million cells, where the same command had made 131 million. The run is void.

**Cause.** The drill makes its operator before the chain is founded, when the genesis had no image yet. An unknown image counts as the next edition's. That did no harm until the operator learnt
edition 4's prices. It then declared those on a chain of edition 3, so its frames had too little gas for their work.

**Fix.** A new genesis has its image from the start. A drill whose state has under half of the largest one's cells also says that it was eased.

**Test.** `bench.TestADrillsOperatorGoesByTheEditionOfANewChain`.

**Wrong guess.** That the swelling itself had broken. It made the same 29,805,882 cells before and after, at a quarter of the default room.

**Still unchecked.** The drill's `work_used` was 99.95% in that run, so it does not show that an attack's operations succeeded.
