# LV106: A stale node's refusal was final

Status: fixed

- **Found by** a model's review of 80eb7e1, and shown by a model tester.
- **Showed:** with one of two verifiers cut off, half of the quotes for a new asset failed with "there is no asset 3". Its relay answered `no_such_channel`, which ends all of a client's live feed.
- **Cause:** any handler could write a final code, and only two looked at freshness. [LV3](LV3-a-lagging-relay-denied-a-market.md) had covered only a reader with a cursor.
- **Fix:** one interceptor makes a stale verifier's `invalid_argument` and `failed_precondition` into `unavailable`, unless the handler marked the cause as one that no block can change. It also puts freshness on any `not_found` that lacks it. A relay that is stalled or catching up denies no market.
- **Cost:** while the ledger is halted, a wrong sale or market is retried until the caller's deadline. The message still names the cause.
- **Tests:** `verifier.TestAStaleNodeRefusesForGoodOnlyWhatIsMalformed`, `feedrelay.TestAStalledRelayDeniesNoMarket`.
