# FL24: the liars' test lost its honest stake on a busy machine

Status: fixed

- **How it showed:** `liar.TestAGangOfEveryStyleLoses` said "the honest stake is out by clock", in 3 of 16 runs. Eight ran at once on four cores, beside eight busy loops.
- **Cause:** in the test. Its blocks take 25 ms, so the clock of 159 blocks is 4 s, and its player computes one move after another.
- **Fix:** the ledger signs no block that is more than 4 ahead of that player. The assertions and the clock are unchanged.
- **Test:** the same one passed 32 runs of 32 under the same load.
- **Not chosen:** longer blocks or a longer clock, which would only need a busier machine.
