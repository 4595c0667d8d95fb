# LV2: a relay told a closed candle as the latest

Status: fixed

- **Found by** comparing each live candle with the trades, while verifiers were killed.
- **Showed:** after a relay changed verifier, readers got the previous minute's candle as an update. If the open one had changed too, the clients took two updates of one block for a repeat, and hung up.
- **Cause:** a verifier's snapshot has both candles, and the relay sent each that differed from its last.
- **Fix:** it passes over an older candle, and sends one message for a block. If two have changed, that is a snapshot.
- **Test:** `feedrelay.TestABlockTellsOnlyItsLatestCandle`.
