# M14: an `account` column in the opening balances was ignored

Status: fixed

- **How it showed.** Accounts got other numbers than the file gave, in silence.
- **Cause.** The column was not read.
- **Fix.** It is honoured, or the file is refused with the gap named.
- **Test.** `founding.TestAccountNumbersAreHonouredOrRefused`. With the fix undone, the run passes it over.
- **Cost.** None that was measured.
- **Other options, failed attempts and later readings:** [users-again](../users-again.md), [failed-before](../failed-before.md).
