# MK63: a cancel was not sent while the verifiers were down

Status: partly fixed

- **How it showed.** With a healthy ledger and sequencers, `order cancel-all` failed with "no verifier answered", also with `--force`. In TypeScript a cancel stayed unsent behind an order.
- **Cause.** Five reads came first: the key's number, its forced sequence number, the count of orders, an earlier order's expiry, and the chain's id in TypeScript. A waiting command also held the key's lock.
- **Fix.** [Each has a way round](../cancels.md#cancels-with-no-read), for revocations too.
- **Test.** `jobs.TestCancelsAndRevocationsNeedNoVerifier` in editions 1 and 2, and `TestForcedCancelsAndRevocationsNeedOnlyTheLedger`. `client.TestAnOrderThatACancelOvertakesIsNeverSent`, its twin in TypeScript, and a story in the shared cases.
- **Cost.** The outcome stays unconfirmed. With only the ledger, the key's number must have been noted or be typed, and one forced `cancel-all` removes at most 1,023 orders.

Second reading: sweeps still waited for a verifier, which is [RU82](RU82-a-revocation-left-funds-held.md). A `--key-number` that does not exist was paid for and ended as unknown, though a verifier was up. It is now refused.

**What is left.** The 1,023 orders are an open bug: `client.TestAForcedCancelAllWithNoVerifierCoversEveryOrderThatAnAccountCanHave` is expected to fail. Forcing 65 blindly would cost 65 ledger fees, and was not built.
