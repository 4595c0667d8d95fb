# RU102: After a market closed, a limit always failed, yet renewed the budget

Status: fixed

- **Found by** a model tester, on 80eb7e1.
- **Showed:** every `key limit` exited with 5, for `market_closed`, though its other grants took effect. Three "failed" tries let the key lose 300 USD more.
- **Cause:** a genesis market keeps its grants when it closes. The command sent a grant of no lots there, and stopped at its refusal.
- **Fix:** a closed market counts as closed to the key. One that is named in `--at` is refused before anything is sent. If a wanted grant is refused, the rest are still sent, and the error says that they have taken effect.
- **Cost:** none.
- **Test:** `jobs.TestALimitOrARevocationOutlastsAChangeThatStillWaits`.
- **Second reading:** under edition 2, a key with no limit whose only grant was refused was said to be unable to trade. The error now says that it still has no limit (`cli.TestARefusedGrantIsNotSaidToLimitAKey`).
