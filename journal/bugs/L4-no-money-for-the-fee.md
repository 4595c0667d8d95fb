# L4: an account with credits and no USD could not withdraw

Status: fixed

- **How it showed.** The outcome was `insufficient_funds`, with no word of the fee.
- **Cause.** The fee is in asset 0, and had no outcome of its own.
- **Fix.** `insufficient_fee` names it, and it is waived once for a whole balance.
- **Test.** `exchange.TestAnAccountWithoutTheFeeIsToldSoAndCanLeave`. With the fix undone, the run answers `insufficient_funds`.
- **Cost.** It changes the rules, in edition 1.
- **Other options, failed attempts and later readings:** [edition-1](../edition-1.md), [failed-before](../failed-before.md).
