# SQ114: A follower that stayed a block behind never rebuilt its provisional feed

Status: fixed

**Found by** a model tester, on 80eb7e1.

**How it showed.** With the ledger's answers 2.6 s late, one block that differed from the preview ended that node's feed for good.

**Cause.** A rebuild needed the last block that was run to end at the log's head, and the log had always dropped later chunks by then.

**Fix.** The log remembers where its earlier heads were, for as long as it keeps the 2,048 steps behind them. A node that is further behind
still ends its feeds.

**Cost.** None.

**Test.** `preview.TestANodeThatHearsOfBlocksAfterItsLogDoesRebuildsItsPreview`.
