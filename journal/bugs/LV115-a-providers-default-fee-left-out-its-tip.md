# LV115: A provider's default fee left out its tip

Status: fixed

- **Found by** a model tester's reading of 80eb7e1.
- **Showed:** in a unit test. With `--tip`, a provider lost money on each small sale, which `--limit` does not bound.
- **Cause:** the default flat fee covered only the ledger's fees.
- **Fix:** it covers the tip too.
- **Cost:** such a provider's quotes are lower by the tip.
- **Test:** `provider.TestTheDefaultFlatFeeCoversTheTip`.
