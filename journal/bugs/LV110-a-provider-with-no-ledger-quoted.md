# LV110: A provider that reached no ledger node went on quoting

Status: fixed

- **Found by** a model's review of 80eb7e1, and shown by a model tester.
- **Showed:** users withdrew on its quotes, were not bought, and waited a window. `/readyz` was 200.
- **Cause:** it took an offer that nobody answered for one that was taken. Only a failure of its verifier withdrew its terms.
- **Fix:** once a block it asks the ledger's nodes for a signed block. It renews its terms only while they show a current one, and its last purchase was not refused. It goes on trying for the sales that it has.
- **Cost:** one call to each ledger node for each block. Terms that were posted still last 5 blocks, as when a provider dies.
- **Test:** `verifier.TestAProviderQuotesOnlyWhileItReachesTheLedger`.
