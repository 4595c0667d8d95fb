# AR3: an idle chain archived nothing

Status: partly fixed

**How it showed.** By reading. With no transaction, a ledger node gained 15.8 million files and 63 GB a year. A pruned node kept them too, and a new verifier had to read them all.

**Cause.** Archives, pruning and snapshots all go by the last final batch, and an idle chain sealed none.

| option | why not |
| --- | --- |
| archive the empty blocks | a new challenger would depend on the archive, and still read them all |
| seal an empty batch | the game, the guest and every reader assume that a batch has a frame |
| have the sequencer post something | it may be the reason that the chain is idle |
| **the ledger queues its own frame** | |

**Fix.** From edition 2 it does so once the last batch is final and 10,000 blocks old. That frame names no block from which orders trade, so it holds none up. A sequencer took any such frame for a shield against forced orders, and now looks at it.

**Test.** `ledger.TestAnIdleChainsLastFinalBatchStaysRecent`. An idle devnet at block 10,724 had nine volumes in its archive, and 1,721 files of blocks.

**The limit.** The batch must become final, so a chain with no verifier still keeps its blocks. So does an idle one of edition 1.
`ledger.TestAnIdleChainOfEdition1SealsABatch` is expected to fail.
