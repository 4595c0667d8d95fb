# CL720: TypeScript and Python called an unconfirmed cancel done

Status: fixed

- **Found by** a model tester, by reading. It is what [RU103](RU103-a-cancel-that-did-nothing-exited-with-0.md) left.
- **Showed:** with the verifiers down, `cancelEverything` and `cancel_everything` returned once their cancels were posted, where Go gives `ErrUnconfirmed` and the command exits with 4. They also returned if only the count of orders had failed, though a verifier said that the cancel had done nothing.
- **Cause:** they read the outcome only if they had read the count. The shared story wanted "ok", and its drivers for Go and the commands turned their unknown into that.
- **Fix:** they always read the outcome, and fail with an `UnconfirmedError` if no verifier gives either. The story wants "unconfirmed" of all four.
- **Cost:** with no verifier the call takes 5 s longer, and fails even if it has worked.
- **Tests:** the story "a cancel needs no verifier, but is no success until one confirms it", and "a cancel that did nothing is no success, though no verifier counted the orders" in both clients.

Second reading: on real processes, Python's call returned with the verifier up or paused for 3 s, and raised `UnconfirmedError` while it stayed paused. TypeScript's was only read. The changed tests are stricter.
