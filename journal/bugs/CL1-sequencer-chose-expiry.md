# CL1: a sequencer could keep an order from ever expiring

Status: fixed

**How it showed.** By reading, and then with stand-ins. A sequencer that named a height far ahead, or said that the rules had no expiry, was given an order that it could hold
past a forced cancel, and post at an old price. `SendBy` with a last block of 0 also signed a transaction that never expired.

**Cause.** Both clients took the height and the edition from `NextSequence`, and raised the height by receipts and marks. Expiry is there to guard against those very nodes.

**Fix.** Both come from a verifier, at a signer's first order or reference, and again whenever an eighth of an order's life has passed. `SendBy` refuses 0.

**Tests.** The stories with `late_ahead` and `late_old` in `internal/lab/cases/cases.json`, and `client.TestALastBlockOfZeroIsNotTakenForNone`.

**Cost.** An order waits while no verifier answers, on old rules too, and its life is shorter by the verifier's lag. That is one small read every 7.5 s for each trading signer.

**A first try** counted only from that read, and so cut up to an eighth from every order's life. The TypeScript fault test then missed 20 cents once, most likely by expiry: its orders lived for 6 s, and a frozen leader takes 5 to notice. That run kept no outcomes, and a second that did had none expire.
Every verifier's answer now moves the height on.

**Options that lost.** The ledger's signed tip: the TypeScript client does not reach the ledger. A cap on the sequencer's height: it could still double an order's life.

Second reading: the missing cents were reproduced and explained, and the test has its workload back ([CL10](CL10-an-outage-failed-the-fault-test.md)).
