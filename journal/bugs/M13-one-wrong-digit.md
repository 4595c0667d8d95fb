# M13: an address with one wrong digit was accepted

Status: fixed

- **How it showed.** About half of such addresses passed.
- **Cause.** Addresses had no checksum.
- **Fix.** They are shown with one in their letters' case, which is checked.
- **Test.** `genesis.TestOneWrongDigitInAShownAddressIsCaught`. With the fix undone, the run takes it.
- **Cost.** An address in one case has no check, so that old scripts work.
- **Other options, failed attempts and later readings:** [clients-that-tell-the-truth](../clients-that-tell-the-truth.md), [failed-before](../failed-before.md).
