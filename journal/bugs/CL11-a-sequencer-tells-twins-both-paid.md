# CL11: a lying sequencer could tell two programs that each had paid

Status: fixed

**How it showed.** Two TypeScript programs with one key that lacks `signAfresh` signed the same payment. A scripted sequencer told each that it came first, and both reported a payment that ran once.

**Cause.** Their bytes were equal, so the chain could not tell them apart.

**Fix.** With such a key, each transaction carries a random salt, which edition 1 allows and ignores. The two then have different ids, and a verifier tells the loser that it was not taken.

**Tests.** "a sequencer cannot tell two programs without signAfresh that both have paid" in `sdk/typescript/test/scripted.test.ts`, and "so it is with a key that always gives the same signature" in `cluster.test.ts`.

**Cost.** A new guest, and 9 bytes in each such transaction. Such a signer reads the rules from a verifier before its first, and on edition 0 every 7.5 s, so that it notices the upgrade.

**Failed attempt.** A random last block, too far off to be reached, did nothing for a transaction that expires.

**What was left.** Edition 0, as the test "known bug CL11" shows. There a body has one spelling and no free field, and a signature cannot be varied without the secret.
So twins are the same bytes, and nothing on the chain can say whose they were.
Calling every such fate unknown would leave a hardware key with no way to confirm an order, even with a key of its own and honest sequencers. An added operation that holds randomness always fails, so `tx`, feeds and the explorer would show a failure in every payment.

Second reading: on real processes with an honest sequencer, two programs with one such key sent the same payment at once, 12 times, half of them with a last block. Each time one was told that it had paid and the other that it had not, and 12 were paid.
Salted transactions kept their ids and outcomes on two verifiers. The changed test is stricter.

**The end of it.** [No sequencer accepts a transaction under edition 0 any more](../old-chains.md), so the signer always salts with such a key, and its code for doubting a twin is gone. The test of the known bug is now "nor can it while a moved chain still has edition 0".
`released.TestOneCommandMovesTheFirstReleasesChainsWithTheirDataWhole` shows the refusal.
