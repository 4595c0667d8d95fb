# LV104: Slow readers held every backfill

Status: fixed

- **Found by** a model tester, on 80eb7e1.
- **Showed:** beside 32 slow readers of old trades, a payee's resumption waited until one of them had finished.
- **Cause:** a backfill kept its turn while it waited for its reader.
- **Fix:** it fetches up to 256 KiB and one block more, charges that to its client, gives the turn back, and only then sends.
- **Cost:** a long backfill makes more calls to a verifier.
- **Test:** `feedrelay.TestStalledReadersKeepNobodyFromABackfill`.
