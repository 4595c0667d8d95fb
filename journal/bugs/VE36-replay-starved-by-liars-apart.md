# VE36: liars who came one by one starved replay

Status: fixed

- **Showed:** in the drill at `400k`, replay fell from 62 blocks behind to 102 during the second wave, while no duel's clock was in danger.
- **Cause:** replay gave way whenever any move was in its third block, for up to half a window. With a new liar in every block, some move always was.
- **Fix:** it gives way only while it is behind by less than twice the fullest clock.
- **Test:** `replica.TestReplayFallsBehindOnlyAsFarAsAClockHasRun`.
