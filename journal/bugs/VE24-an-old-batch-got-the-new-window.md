# VE24: `ListBatches` gave an old batch the new game's window

Status: fixed

- **Found by** a tester of the core.
- **Showed:** in the block in which a decree changed `game.window` from 120 to 200, the last old batch read `FINAL`, `final_height` 392 and `window_closes` 472. Before and after, it read 392.
- **Cause:** `Judge.Batch` went by the parameters in force. `GetDispute` already went by the batch's own.
- **Fix:** `Judge.Batch` goes by the batch's own.
- **Test:** `disputelog.TestABatchKeepsItsWindowWhenADecreeChangesTheGame`.
- **Cost:** none.

## Second reading

A tester who did not write 4586dc4 ran the first case again on real nodes, once, and found nothing.
The last old batch read `window_closes` 408 in every answer from block 288 to 432, across the change of the window from 120 to 200.
