# D21: a long dispute shut the inbox along with the chunks

Status: fixed

**How it showed.** Found by reading. Once the operator's chunks had filled the backlog, nobody could force a cancel or a withdrawal until a batch was decided, which can take hours.

**Cause.** Chunks and the inbox had one limit.

**Fix.** The inbox may pass it by the weight of 30 blocks at the floor, which is over 30,000 forced transactions. It must have some limit, or a verifier's disk could fill.
A crowd on true roots does not reach either limit: `ledger.TestABacklogSlowsTheLedgerBeforeItStopsIt` shows room for 860 blocks, and the longest window is 800.

**Test.** `ledger.TestTheInboxOutlastsTheChunksInABacklogButNotForEver`.

**Cost.** Chunks resume a few batches later if users have filled that room.

Second reading: read. The ranked game has no backlog limit, so no chain of b792e2f is touched.
