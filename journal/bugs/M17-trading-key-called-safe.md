# M17: a trading key was called safe from theft

Status: partly fixed

- **How it showed.** Its thief sold 5,000,000 credits to itself at 0.01.
- **Cause.** A key that may trade can trade at any price, and in crowded books can burn fees with no trade.
- **Fix.** The docs and `--help` say so, and give a separate account as the bound. That bound counts fees too. The rules are unchanged: they know no fair price, so a bound on one key would need a budget that its owner signs.
- **Test.** `cli.TestATradingKeyIsNotCalledSafe`. With the fix undone, the run finds no warning. `exchange.TestAStolenTradingKeyCannotEmptyItsAccount` shows both losses, and is expected to fail.
- **Cost.** A stolen trading key can still lose all that its account holds.
- **Other options, failed attempts and later readings:** [edition-1](../edition-1.md), [failed-before](../failed-before.md).
