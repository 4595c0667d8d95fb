# CL45: the example market maker left its quotes, and printed others' fills

Status: fixed

- **Found by** a tester of the clients.
- **Showed:** on SIGTERM or SIGHUP it died with 20 quotes in the book. It printed a taker's fills against other accounts as its own provisional ones, and moved its quotes to them.
- **Cause:** it caught only SIGINT. The provisional feed sends whole transactions, and it did not look at whose each fill was.
- **Fix:** it catches all three, and ignores SIGPIPE. It passes over fills that are not its account's. Its header now says that "its last trade" is its own, not the market's.
- **Test:** `jobs.TestTheMarketMakerCancelsWhenItIsTerminated` and `jobs.TestTheMarketMakerPrintsOnlyItsOwnFills`.
- **Cost:** none.
- **Second reading:** each signal, sent twice, left no quote. Nor did SIGTERM under `nohup`, with a closed pipe or with frozen sequencers. Of a sweep it printed only its own fill.
  As of babbc89 it acted on a signal only at its next tick: with `-every 30s` and SIGKILL 10 s after SIGTERM, 20 quotes stayed, in 2 of 2 tries.
