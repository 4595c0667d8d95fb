# N8: a minority could set a block's date

Status: fixed

- **How it showed.** Two wrong clocks of five dated a block a year ahead.
- **Cause.** The median of a quorum's votes was taken unchecked.
- **Fix.** A node refuses a date far ahead of its clock, unless most validators agree.
- **Test.** `comet.TestAMinorityCannotSetTheDate`. With the fix undone, the run takes a date a year ahead.
- **Cost.** The ledger waits if as many wrong clocks are up as right ones.
- **Other options, failed attempts and later readings:** [absent-proposers](../absent-proposers.md), [failed-before](../failed-before.md).
