# D17: a validator that was fetching a block's chunks lost its turn to a faulty one
Status: fixed

**How it showed.** A faulty proposer names chunks that the next proposer lacks, and serves them slowly. That one missed its round, or was skipped as being behind.
A lost round does not move the order of turns. So between two faulty validators this would give three unsound blocks in a row, which closes a window on a waiting backing.

**Cause.** Round 0 ended on a fixed clock, and a validator that had fallen behind counted as away, like one that has just come back.

**Fix.** A peer that has been in step on its present connection is a straggler while it is behind, for a whole turn of proposers, and is not skipped.
Round 0 stays open while its proposer is a straggler, while the proposal's parts keep coming, or while a prevote is missing. All that ends 9 block times after the height was due.

**Tests.** `TestAProposerThatFetchesTheLastBlocksChunksKeepsItsTurn`, `TestAStragglerIsWaitedForAndOneThatComesBackIsNot`, `TestALiarCanKeepRoundZeroOpenOnlySoLong`.

**Cost.** A faulty validator can pose as late, and stretch its own turn from about 2.4 s to about 20 s. An honest one that cannot keep up now slows the ledger, where it used to be skipped.

**What remains.** The wait must have an end, or one validator could halt the ledger. So A2 still needs links of a least speed: see [K8](K8-thin-links.md).

Second reading: dead and frozen validators slow no block by more than a second. One that is stuck paused the ledger for 20 s ([CN11](CN11-one-late-validator-paused-the-ledger.md)), and a flood could still cost a fetching validator its turn ([CN10](CN10-a-full-queue-silenced-a-validator.md)).
