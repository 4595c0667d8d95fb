# M11: a withdrawal went to an address that nobody can own

Status: fixed

- **How it showed.** The TypeScript client sent it, the outcome was `ok`, and the money was gone.
- **Cause.** Only the Go client checked the address.
- **Fix.** The rules refuse it.
- **Test.** `exchange.TestAWithdrawalNeedsAnAddressThatCanBeOwned`. With the fix undone, the run answers `ok`.
- **Cost.** A withdrawal takes more work. It changes the rules, in edition 1.
- **Other options, failed attempts and later readings:** [edition-1](../edition-1.md), [failed-before](../failed-before.md).
