# M7: a paid row with a changed account was paid too

Status: fixed

- **How it showed.** Editing the account of a paid row paid the new account as well.
- **Cause.** The row counted as new.
- **Fix.** The chain keeps payee, asset and amount with each reference, and a clash is refused.
- **Test.** `payrun.TestTheChainDecidesWhatIsPaid`. With the fix undone, the run takes the file.
- **Cost.** A payer whose invoice numbers clash between payees must make them differ.
- **Other options, failed attempts and later readings:** [references](../references.md), [failed-before](../failed-before.md).
