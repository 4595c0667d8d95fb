# CL50: a key that was revoked and added again was called revoked

Status: fixed

- **Found by** a tester of the clients. The developer found by reading that `pay`, `order cancel-all` and `--force` shared it.
- **Showed:** with a verifier a few seconds behind, `key add` said that a revoked key "already has full rights". Once it was added again,
  `order place` and the example market maker said that it had been revoked. No money moved.
- **Cause:** since [CL32](CL32-a-lagging-node-denied-an-account.md), a command waits for the verifiers if it finds no entry. It believed an old entry at once.
- **Fix:** `key add` catches up before it refuses. A command whose entry is refused as revoked catches up, and signs with the key's new entry in the same account.
  Unless it only cancels, it does so only once the chain shows that the first transaction can never run.
  `pay` and `--force`, which catch up anyway, look the key up again before they sign. The market maker tries its entry with an empty transaction.
- **Rejected:** catching up before every signature, which would delay each order and cancel by two blocks.
- **Test:** `jobs.TestAKeyThatWasAddedAgainWorksThoughAVerifierLags`.
- **Cost:** those refusals take about two blocks longer, or until `--timeout` if no verifier catches up. `pay` and `--force` make a few more reads, and the market maker sends one more transaction.

A tester of the fix found that `key revoke` still took its target from a lagging verifier. It revoked the old entry and said `no_such_key`, while the key went on paying. It now looks again after that outcome; the same test shows it.

## Second reading

A tester who did not write e99f12e ran it with every node as its own process. A verifier was held two blocks behind, and let go a second into each command.
`key add`, `order place` and the market maker worked, 2 times of 2. While the verifier stays held, `key add` waits until `--timeout` and says that it cannot tell.
With a verifier 11 s behind, `transfer` (plain, with a reference and with `--force`) and `pay` each paid once, and `order cancel-all` left no order. Each ran once.
The same tester found the fault in `key revoke` above, in 2 runs of 2. `leave`, `withdraw` and the other cancels were not run.

**Second reading, of `key revoke`:** the first case revoked the new entry, and the key could not pay, in 2 of 2 tries. The test fails without the fix.
It was also run through a lagging verifier with `--force`, on a key that had been added again twice, and on one already revoked. Each ended with 0 and no working entry, as did three commands at once.
A verifier that never caught up gave 4, with the key still working. `not_allowed` and `own_key` still give 5. Each ran once.
