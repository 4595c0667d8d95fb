# RU82: a revocation left its orders' funds held, and could not be finished

Status: fixed in edition 3

- **How it showed.** With the verifiers down, `key revoke` of a key with 1,200 orders exited with 0 and left 689. They could not trade, but held their funds and showed in the book. An interrupted command did the same.
  Run again, it said that there was no such key, so only `cancel-all` helped, which takes the account's other orders too.
- **Cause.** Sweeps were sent only after a verifier had shown `more`, and no command sent one by itself. A batch of sweeps, or a forced one, also waited for a verifier to give the edition.
- **Fix.** A revocation is followed by enough sweeps for the account, as a `cancel_all` is. `key revoke` of a key that is already revoked sweeps, and succeeds.
- **Test.** `jobs.TestCancelsAndRevocationsNeedNoVerifier`, and `halfRevoked` in `TestAMakerKnowsItsOrdersAndBoundsItsKeys`.
- **Cost.** With no verifier a revocation is 129 transactions. A forced one is still one.

**Second reading,** on real processes of 86ce690. With only the ledger up, a forced revocation freed its key's funds and left other keys' orders, also when repeated. Sweeping for a key's old number left the orders of its new one.
But after a key was revoked and added again on another machine, a forced revocation went by the noted number, and the key still worked. The command said "not confirmed", and named `order list`, which would not show that.
The ledger cannot tell, so the command now names `key list` and this case (`TestForcedCancelsAndRevocationsNeedOnlyTheLedger`).

**Left.** It also exited with 0, which a script takes for a dead key. It now exits with 4 when no node can say whether the public key has another number. The key still works:
`jobs.TestAForcedRevocationFindsAKeyThatWasAddedAgain` is expected to fail. A whole fix needs the rules to revoke by public key, which is a walk over any number of the account's keys.

Three smaller rules were weighed on paper, and none was built.

| rule | why not |
| --- | --- |
| A forced revocation of a dead number also looks for its public key among the account's newest few. | The command could still not confirm it, so it would still exit with 4. And a revocation by number would end a key that it does not name. |
| `add_key` refuses a public key that the account has had. | That is the same walk, or an index with a cell for every key. |
| A revocation takes every key of the account past a number. | It would stop the owner's other programs, just when only the ledger is up. |

**Tried: the command replays the ledger.** [That patch](RU82-replay.patch) needs no new rule. When no node can say, it runs the chain in memory from its opening, and revokes each number that it finds.
On the test's chain it found the second number, forced that revocation too, and exited with 0. It was not kept, because it works only on a young chain:

- A key's number depends on the outcome of every earlier `add_key` and new account, so no block can be skipped, and only verifiers serve a later state.
- One day at 40,000 a second is 3.5 billion operations. Even at a million a second that is an hour, and the command waits 4 minutes. On a pruned ledger it cannot begin.
- It would hold the whole exchange's state on the owner's machine, and put off the advice to revoke by number, while a thief may be using the key.

Looking through the frames for a later `add_key` of that public key reads as many bytes, and gives no number.

**Fixed in edition 3** by [`revoke_public_key`](../end-states.md), after a model tester showed it on 80eb7e1. That test now passes, as does `exchange.TestAPublicKeyIsRevokedUnderAllItsNumbers`.
Under edition 2 it stays, and the test's run there is expected to fail.
No node or client can do better there. Edition 2 revokes only by number, the ledger has no numbers, and the replay above is the only way to get one from it. Guessing numbers would revoke the owner's other keys.
