# M1: an account with a leading zero was read as octal

Status: fixed

- **How it showed.** `transfer --to 00042` paid account 34, with exit 0.
- **Cause.** Flags were parsed in base 0.
- **Fix.** Whole numbers are always decimal.
- **Test.** `cli.TestWholeNumbersAreDecimal`. With the fix undone, the run reads 34 for `00042`.
- **Cost.** `0x2a` is refused.
- **Other options, failed attempts and later readings:** [users-again](../users-again.md), [failed-before](../failed-before.md).
