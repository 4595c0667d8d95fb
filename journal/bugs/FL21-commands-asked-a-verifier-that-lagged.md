# FL21: tests expected one command to see the last, whichever verifier it asked

Status: fixed

- **How it showed:** with one verifier three blocks behind the other, `key list` in `jobs.TestJobs` showed a key that had just been revoked. With 14 blocks, `TestTutorial` failed where it starts the market maker.
  Neither has been seen to fail by itself.
- **Found by:** the developer, by reading and then by holding a verifier back.
- **Cause:** each command picks a verifier at random, and one that is not stale may be a few blocks behind.
  - In the tests: balances, orders, keys and statements name their block and may rightly be that old, as [CL32](CL32-a-lagging-node-denied-an-account.md) says.
  - In the product: `examples/marketmaker` gave up on a key that the tutorial had just added.
- **Fix:** the market maker asks again for as long as a verifier can lag. `TestJobs` waits for every verifier before six such reads.
  `TestTutorial` does so before `order list`, `statement`, `proof get` and the API's examples. No assertion changed.
- **Test:** `jobs.TestTheMarketMakerWaitsForAKeyThatWasJustAdded`. `TestJobs` passes with one verifier six blocks behind and every such read sent to it.
- **Cost:** the market maker takes five blocks, or 2.5 s if that is longer, to refuse a wrong key.
- **Second reading:** the old tests were wrong, and `TestJobs` is as strict. The first fix to `TestTutorial` was weaker: it added `--verifiers 1`, so it ran a devnet that no reader of the tutorial starts.
  It runs the tutorial's own command again, and every other command follows the last with no wait. It passes with one verifier six blocks behind, which every client asks first.
- **Third reading,** by a developer who wrote neither version: both are as strict. No command or wanted text changed, and each new wait is for a position, never for the text that is then checked.
  Each check of a read that may lag has such a wait before it. Unchanged.
