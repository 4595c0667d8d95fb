# M10: two first deposits made two accounts

Status: fixed

- **How it showed.** Both payers were told of one account, and one deposit went to another.
- **Cause.** Each opened an account, and the client inferred which.
- **Fix.** The rules index opening keys, and clients read the account from the outcome.
- **Test.** `exchange.TestFirstDepositsForOneKeyShareAnAccount`. With the fix undone, the run opens two accounts.
- **Cost.** One cell for each new account. It changes the rules, in edition 1.
- **Other options, failed attempts and later readings:** [edition-1](../edition-1.md), [failed-before](../failed-before.md).
