# N7: a minority could speed up the ledger

Status: fixed

- **How it showed.** Blocks took 84% of their time with one hasty validator of five, which shrank the window.
- **Cause.** Only the proposer kept the pace.
- **Fix.** A node does not look at a proposal until its height is due.
- **Test.** `validator.TestAMinorityCannotSpeedUpTheLedger`. With the fix undone, the run runs in 88% of the time.
- **Cost.** None that was measured.
- **Other options, failed attempts and later readings:** [absent-proposers](../absent-proposers.md), [failed-before](../failed-before.md).
