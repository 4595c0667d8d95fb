# MK63: a cancel was not sent while the verifiers were down

Status: fixed in edition 4

- **How it showed.** With a healthy ledger and sequencers, `order cancel-all` failed with "no verifier answered", also with `--force`. In TypeScript a cancel stayed unsent behind an order.
- **Cause.** Five reads came first: the key's number, its forced sequence number, the count of orders, an earlier order's expiry, and the chain's id in TypeScript. A waiting command also held the key's lock.
- **Fix.** [Each has a way round](../cancels.md#cancels-with-no-read), for revocations too.
- **Test.** `jobs.TestCancelsAndRevocationsNeedNoVerifier` in editions 1 and 2, and `TestForcedCancelsAndRevocationsNeedOnlyTheLedger`. `client.TestAnOrderThatACancelOvertakesIsNeverSent`, its twin in TypeScript, and a story in the shared cases.
- **Cost.** The outcome stays unconfirmed. With only the ledger, the key's number must have been noted or be typed.

Second reading: sweeps still waited for a verifier, which is [RU82](RU82-a-revocation-left-funds-held.md). A `--key-number` that does not exist was paid for and ended as unknown, though a verifier was up. It is now refused.

**Second fix.** One forced `cancel_all` removes at most 1,023 orders, and with no verifier nobody can tell that more are left. Once no verifier has answered for 5 s, `ForceCancel` now also forces `cancel_after 1`, which ends them all and any that sequencers hold.
`jobs.TestAForcedCancelAllWithNoVerifierEndsMoreOrdersThanOneTransactionRemoves` has 2,500, on real processes. It replaces a test that counted forced transactions.

| option | why not |
| --- | --- |
| force 65 blindly | 65 ledger fees, and more than a block's intake |
| always trip the switch | with a verifier up, the loop already ends every order, and nobody need set the switch again |
| `cancel_after 1`, then `cancel_after 0` | it stays tripped only if orders remain, but otherwise turns off a switch that its owner had set |

**Its cost.** A second fee, and no order rests until the switch is set again. The switch is the account's, so a `cancel-all` of one market does not trip it. Its message names the command that does.

**Third fix,** in edition 4. A `cancel-all` of one market still removed only 1,023, and a client with no verifier cannot know the count. Now a forced `cancel_all` that answers `more` marks its account
with the market, and the account's orders there have ended. The first later order that finds them gone lifts the mark, and until then one answers `still_cancelling`.
The flag is a spare bit in the cell that every fill and every resting order reads already. The market's number is in a cell of its own, which only a marked account's orders read.

| option | why not |
| --- | --- |
| trip the account's switch | it ends the orders of markets that were not named, even with a verifier up, and the owner must set it again |
| date each order, so that new ones can rest at once | an order has one spare byte, and an ended one would trade again when that came round |
| a mark for each market | a search for each fill. With one mark, a second unfinished cancel ends all the account's orders, which takes over 1,023 in each of two markets |
| the same for a sequenced `cancel_all` | its gas is the sequencer's choice, so an ordinary maker's next orders could be refused |

`exchange.TestAForcedCancelAllEndsTheOrdersThatItCannotRemove`, `machine.TestGuestNativeAndModelAgreeOnUnfinishedCancels` and `jobs.TestAForcedCancelAllInOneMarketWithNoVerifierEndsAllItsOrders` show it.
That last one's twin for edition 3 is expected to fail. With every maker marked, the dearest fill takes 1,969 stretched steps for a unit, of 2,400.
