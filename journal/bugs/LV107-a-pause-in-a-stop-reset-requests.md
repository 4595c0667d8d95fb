# LV107: A pause during a stop reset requests

Status: fixed

- **Found by** a model tester, on 80eb7e1.
- **Showed:** pauses of 150 ms while a sequencer or gateway stopped left up to 296 of 300 requests with no answer.
- **Cause:** the port closed when a timer of 100 ms ran out, or another of 0.5 s. Both ran while the process was paused, and Go reports a passed deadline without trying to accept. The kernel then reset all that waited.
- **Fix:** the listener asks the kernel how many connections wait, and closes only once it has accepted those.
- **Cost:** none. The limit of [PC13](PC13-a-request-crosses-the-close.md) stands.
- **Test:** `tcp.TestAPauseWhileAPortEndsResetsNoConnection`.
