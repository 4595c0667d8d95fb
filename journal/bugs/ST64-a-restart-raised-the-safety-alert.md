# ST64: a restart raised the safety alert

Status: fixed

- **Showed:** a verifier that restarted 240 blocks past its checkpoint reported 50 to 69 blocks of safety, for a quarter of a second.
- **Cause:** safety counts from the last block followed. `stale`, `invalid_root` and `low_clock` spoke of old blocks in the same way.
- **Fix:** a node that is catching up after a start is silent on all but divergence, for a thirtieth of a window at most. One that stays behind then raises `low_safety`.
- **Test:** `verifier.TestARestartRaisesNoAlertForTheBlocksThatItMissed`.
- **Rejected:** `for:` on the rule. It would delay every true alarm, and leave the log's line.
