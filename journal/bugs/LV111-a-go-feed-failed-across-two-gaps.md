# LV111: A Go feed failed, though the verifiers together had all history

Status: fixed

- **Found by** a model tester, on 80eb7e1.
- **Showed:** with one verifier that lacked the start and one that lacked the middle, `payments --from 0` stopped halfway for 4 and 8 of 10 clients.
- **Cause:** the client forgot which nodes lacked its place only after 3 s, and not when its place changed. The other two clients go by progress.
- **Fix:** so does Go.
- **Cost:** none.
- **Test:** `client.TestAFeedGoesBackToAVerifierThatLackedAnEarlierPlace`.
