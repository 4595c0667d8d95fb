# V1: a challenger that kept pace lost on the clock, because it had put off its surveys

Status: fixed

**How it showed.** An operator posted heavy legal blocks for a window, and backed junk on every batch. The challenger was never over 6 blocks behind and raised no alert, and a junk root became final.

**Cause.** A block was not surveyed while another block or a move waited. Up to 2 GiB of that work could be owed, and any amount during a duel. It was paid from the duel's clock, and no metric showed it.
After a restart, a batch with one gap owed its whole survey again.

**Fix.** A challenger surveys every block as it replays it, unless the ledger has made the batch final already. Lag, `safety_blocks`, the brake and the alerts then count that work.
Surveys can still be owed by a watcher that is given a key, or after their files are lost. The alert `unsurveyed` says so, and such a machine sends no heartbeat. [S1](S1-caps-too-high-for-one-verifier.md) lowered the caps.

**Tests.** `replay.TestAnEngineThatIsBehindOrDuellingPutsOffNoSurvey` and `verifier.TestAWatcherThatIsGivenAKeySaysWhatItHasNotSurveyed`.

**Cost.** A challenger that is behind catches up more slowly. `bench replay` now times the surveys too.

**Rejected.** A smaller limit on what may be owed: small gaps in many batches would still owe a window after a restart.

Second reading: the changed tests are as strict as those that they replace. See S1 for the drill.
