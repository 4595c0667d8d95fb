# LV105: A faulty source could swell a relay

Status: fixed

- **Found by** a model's review of 80eb7e1.
- **Could show:** a verifier or sequencer that marks every message `more`, or sends millions of empty parts, fills a relay's memory.
- **Cause:** only the bytes of one message were bounded.
- **Fix:** both sources are read through `call.Bounded`, and one block or moment may take 1 GiB. Levels are kept compactly as they arrive.
- **Cost:** a relay cannot take books of over 50 million levels.
- **Test:** `feedrelay.TestASourceCannotPileUpPartsWithoutEnd`.
