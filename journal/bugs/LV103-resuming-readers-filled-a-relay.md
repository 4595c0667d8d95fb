# LV103: Resuming readers filled a relay's memory

Status: fixed

- **Found by** a model tester, on 80eb7e1.
- **Showed:** 3,000 readers that resumed a busy channel and stalled took a relay from 54 MiB to 2.9 GB.
- **Cause:** what was made for one reader alone was bounded for each, less the batch being written, and not over all.
- **Fix:** each such message is charged to its client until it is written. A resumption looks its block up again for each message, so it keeps none alive. An account's ended orders are encoded once a block for all new readers.
- **Cost:** once half of `client_mib` is in use, readers of an address that is over its share are told `full`.
- **Test:** `feedrelay.TestReadersThatResumeAndStallAreHeldToTheMemoryForClients`.
