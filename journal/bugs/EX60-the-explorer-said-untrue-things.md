# EX60: the explorer said four untrue things

Status: fixed

| how it showed | cause | fix |
| --- | --- | --- |
| After a large dispute, a search for a transaction on a thin link ended in "The verifier did not answer". | It waited for 1.6 MB of recent disputes too. | What has an index is shown first. The rest is fetched apart, and never for a transaction's id. |
| Behind a false root, a batch was final "in 1 min", and a paid withdrawal "could not be loaded". | Those pages did not know that the node had diverged. | They say so, and give no date. |
| A fined stake's money was "yet to be settled". | The page ignored `fine`. | It names the fine. |
| A market showed 12 prices and 12 trades as if that were all. | The lists were cut with no note. | A note says so. |

**Tests.** `web/test/trouble.test.ts` and `explorer.test.ts`, in Chromium on a devnet.
