# CL256: The app saved only the first cancel that was tapped offline

Status: fixed

- **Found by** a model tester, on 45d645c.
- **Showed:** with the sequencer paused, a second Cancel said "The exchange did not answer", and its order stayed.
- **Cause:** the app first offered its unsent actions, and that timeout escaped AP9's fallback.
- **Fix:** the fallback covers those offers. An expired action is still offered while a later one waits behind its nonce. Otherwise that
  cancel would wait for the next action, and then run.
- **Cost:** such an action ends as expired, not as unsent.
- **Tests:** "each cancel that is tapped offline is sent later", in `web/test/app/reviews.ts`.
- **Second reading:** the code was read, and no fault found. It was not run.
