# CL151: on a long line, a forced cancel that lost its nonce was never sent again

Status: fixed

- **Found by:** A model tester, on 80eb7e1.
- **Showed:** With a round trip of 400 ms, it waited out its timeout, and said that no ledger node answered.
- **Cause:** `Offer` and `Tip` dropped every answer that took over 300 ms. So no `used` was heard, and each guard that first sees the newest block saw block 0.
- **Fix:** The 300 ms count from when more nodes have answered than may lie.
- **Test:** `light.TestAnOfferHearsDistantNodesAndDoesNotWaitForASilentOne`.
- **Cost:** If fewer nodes answer, each such call waits 5 s for the silent ones.
