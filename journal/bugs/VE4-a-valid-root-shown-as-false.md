# VE4: the explorer called a valid root false

Status: fixed

Found by a developer, in a fresh reading of the verifier.

- **Showed:** for a batch whose valid root became final after an earlier false one, its page said "A false root is final for this batch. Nobody backed the valid one in time". Its badge said "not yet checked", and the overview "final".
- **Cause:** since [V2](V2-alarm-switched-off.md) such a batch is decided and not `final`, which the pages took to mean one of two other things.
- **Fix:** they say that it comes after a false root.
- **Test:** "a valid root after a false one is called neither false, unchecked nor final", in `web/test/holdup.test.ts`.
- **Cost:** none.

Second reading: in a browser, on a devnet with a false final root and two true ones after it, the overview, the list and both batches' pages said what the fix says.
`quayside dispute show` had the same fault: of such a batch it said "A root that this verifier did not compute is final".
