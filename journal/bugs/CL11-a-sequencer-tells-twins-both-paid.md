# CL11: a lying sequencer could tell two programs that each had paid

Status: partly fixed

**How it showed.** Two TypeScript programs with one key that lacks `signAfresh` signed the same payment. A scripted sequencer told each that it came first, and both reported a payment that ran once.

**Cause.** Their bytes were equal, so the chain could not tell them apart.

**Fix.** With such a key, a transaction that never expires names a random last block past 2⁶². The two then have different ids, and a verifier tells the loser that it was not taken.

**Tests.** "a sequencer cannot tell two programs without signAfresh that both have paid" in `sdk/typescript/test/scripted.test.ts`, and "so it is with a key that always gives the same signature" in `cluster.test.ts`.

**Cost.** 10 bytes in each such transaction. Such a signer reads the rules from a verifier before its first, and on edition 0 every 7.5 s, so that it notices the upgrade.

**What is left.** On edition 0, and where the transaction does expire, no field is free to hold randomness. The test "known bug CL11" shows both.
Calling every such fate unknown would leave a hardware key with no way to confirm an order, even with a key of its own and honest sequencers. An added operation would change the outcomes that programs read.
