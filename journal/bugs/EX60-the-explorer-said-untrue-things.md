# EX60: the explorer said four untrue things

Status: fixed

| how it showed | cause | fix |
| --- | --- | --- |
| After a large dispute, a search for a transaction on a thin link ended in "The verifier did not answer". | It waited for 1.6 MB of recent disputes too. | What has an index is shown first. The rest is fetched apart, and never for a transaction's id. |
| Behind a false root, a batch was final "in 1 min", and a paid withdrawal "could not be loaded". | Those pages did not know that the node had diverged. | They say so, and give no date. |
| A fined stake's money was "yet to be settled". | The page ignored `fine`. | It names the fine. |
| A market showed 12 prices and 12 trades as if that were all. | The lists were cut with no note. | A note says so. |

**Tests.** `web/test/trouble.test.ts` and `explorer.test.ts`, in Chromium on a devnet.

**Second reading,** in Chromium on real processes of 86ce690, on a chain with two acts, an amendment and a dispute of 2,500 stakes. The four cases above were not staged again. Two more of their kind showed:

- A restore voided a dispute in which two stakes had been forfeited. The batch's page and `dispute show` then said "Nobody disputed it". A batch now has `voided_height`, and both say what is left out (`disputelog.TestAVoidedBatchStartsAfresh`, `web/test/holdup.test.ts`). The earlier story is still not kept.
- The ledger's frame after an act or an amendment was called an upgrade's mark. It is now a notice of a change or a pause.
