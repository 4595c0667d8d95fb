# CL53: the example maker acted on SIGTERM only at its next tick

Status: fixed

- **Found by** a tester of CL44's fix.
- **Showed:** with `-every 30s`, SIGTERM and then SIGKILL 10 s later left 20 quotes, in 2 of 2 tries.
- **Cause:** the wait between quotes did not end with its context. The test of [CL45](CL45-the-example-maker-left-its-quotes.md) quoted every 200 ms, which hid that.
- **Fix:** it ends with the context.
- **Test:** `jobs.TestTheMarketMakerStopsWithoutWaitingForItsNextQuotes`.
- **Cost:** none.
- **Second reading:** the first case left no quote, in 2 of 2 tries. SIGINT with `-every 1h` and SIGHUP with `-every 0` each cancelled all 20 in under 2 s.
  After a SIGTERM with the sequencers down for 2 s, it took 10 s and left none.
