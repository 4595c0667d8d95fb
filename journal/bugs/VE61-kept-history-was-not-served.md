# VE61: a verifier that recorded no more refused the history that it kept

Status: partly fixed

**How it showed.** In [a trial of the checker](../promise-checks/15a65b8.md), a verifier on a full disk answered `out_of_range` for blocks that were on that disk. With a pruned ledger, nothing else had them.
The manual said that it refused every read of history. In fact lookups by id and nonce worked, as did all reads of the state.

**Cause.** A view of history starts after its last gap, so that no list has a hole. A node that records no more has a gap that reaches its newest block. Any other gap hid the older blocks in the same way.

| option | why not |
| --- | --- |
| freeze the view where recording stopped | every read waits for history to reach the head, and an old view would deny later payments |
| end a page at the gap, and say that there is more | answers would differ from node to node, and each client would need to take that |
| save every balance when a gap begins | a stored format, written when the disk is full, and no help after damage |
| **a view for each older run, which answers only as a whole history would** | |

**Fix.** A read that the newest run cannot answer whole tries the older ones. Each kind of read says when a page cannot depend on later blocks. A statement is anchored by each asset's last line in the run, where it used to be by the state.

**Tests.** `verifier.TestAVerifierThatRecordsNoMoreServesWhatItHas` compares each kind of answer with a whole node's, and wants a refusal of those that touch the gap. `history.TestEachRunBeforeAGapHasAViewOfItsOwn`.

**The limit.** An account of the opening state has no statement there until it has a line in every opening asset, since the node keeps no opening balances. In that test's chain, which has only such accounts, 2 of 400 requests were answered.
Tickers and the feeds of books and orders were still refused, until [VE63](VE63-tickers-and-feeds-that-needed-no-gap.md).

**Cost.** A refused read first looks at each older run, which may reach the archive.

That limit is an open bug: `verifier.TestEveryOpeningAccountHasAStatementBeforeAGap` is expected to fail. Reading the opening file for those balances was not tried.
