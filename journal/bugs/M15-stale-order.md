# M15: an order landed after its owner had cancelled all

Status: fixed

- **How it showed.** Frozen sequencers woke and posted it, and it rested.
- **Cause.** A signed transaction was good for ever.
- **Fix.** A transaction can name its last block, and orders from the clients do by default.
- **Test.** `exchange.TestAnExpiredTransactionSpendsItsNumberAndDoesNothing`; the shared cases. With the fix undone, the run places it.
- **Cost.** 8 bytes in a step's proof. An order that is held up expires. It changes the rules, in edition 1.
- **Other options, failed attempts and later readings:** [edition-1](../edition-1.md), [failed-before](../failed-before.md).
