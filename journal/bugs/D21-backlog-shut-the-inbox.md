# D21: a long dispute shut the inbox along with the chunks

Status: fixed

**How it showed.** Found by reading. Once the operator's chunks had filled the backlog, nobody could force a cancel or a withdrawal until a batch was decided, which can take hours.

**Cause.** Chunks and the inbox had one limit.

**Fix.** The inbox may pass it by the weight of 30 blocks at the floor, which is over 30,000 forced transactions. It must have some limit, or a verifier's disk could fill.
A crowd on true roots does not reach either limit: `ledger.TestABacklogSlowsTheLedgerBeforeItStopsIt` shows room for 860 blocks, and the longest window is 800.

**Test.** `ledger.TestTheInboxOutlastsTheChunksInABacklogButNotForEver`.

**Cost.** Chunks resume a few batches later if users have filled that room.

## One user could spend the reserve

**How it showed.** A model tester, on 80eb7e1, filled it with one user's forced payments. `withdraw`, `key revoke` and `order cancel` with `--force` then all exited with 3.

**Cause.** Any fixed reserve can be spent. Keeping it for cancels and withdrawals would not help, since those are as cheap to make.

**Fix.** From edition 3 the inbox never closes for a backlog: past the reserve a block takes one item. A pool keeps one for each signer, and [the oldest goes first](GM109-a-forced-exit-was-cheap-to-keep-out.md).
The limit's two reasons survive. A duel crosses only the 64 open batches, to which this adds at most 960 items, or about one full block. A challenger's disk grows by one transaction a block.
Edition 2 must still close, so its pools ration the reserve's second half in the same way. At the default caps that is 15,000 forced transactions, and so 8 hours.

**Test.** `ledger.TestNoBacklogClosesTheInbox` and `ledger.TestUnderEditionTwoPoolsSpinOutTheReserve`.

**Cost.** Under edition 2, a crowd that leaves in good faith is slowed to one a block after 15,000, where 30,000 could go at full speed. [GM113](GM113-a-full-pool-keeps-a-forced-exit-out.md) is left.

Second reading: read. The ranked game has no backlog limit, so no chain of b792e2f is touched.
