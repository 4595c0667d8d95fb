# CL203: the demo stopped if its machine stalled

Status: fixed

- **Found by** a model tester, twice, on a starved machine.
- **Showed:** `quayside demo` ended with `reopening`.
- **Cause:** after a stall cancels go first, and the demo took its refused purchase for a failure.
- **Fix:** it sends the order again in each block of the hold.
- **Test:** `demo.TestTheDemoOutlastsAHoldAndNoOtherFailure`.
- **Second reading:** the code was read, and no fault found. It was not run.
