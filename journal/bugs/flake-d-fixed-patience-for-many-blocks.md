# Flake d: tests gave hundreds of blocks one fixed wait

Status: fixed

- **How it showed.** On a crowded machine `TestUpgradePause` got 475 of its 700 blocks in 90 s. Under the race detector, `TestANeededNodeRejoinsWhenTheLedgerHaltedWhereACheckpointIsDue` gave up in the same way.
- **Cause.** The tests were wrong. They waited for a number of blocks by the clock, so they judged the machine's speed.
- **Fix.** Such waits, in the sequencer's, the verifier's and the validator's tests, go on while blocks come. They still fail if the ledger stops, or after as many blocks as the old wait allowed.
- **Test.** The same tests.
- **Cost.** None. The product is unchanged.

Second reading: read the validator's part. Its conditions are unchanged, and a halt or a wait of too many blocks still fails. Only the demand for speed is gone.

One such wait was missed: the verifier's tests gave a whole attack 180 s. On starved cores, `TestTwoHundredRootsPostedWhileCutOff` ran out of those just as its last liar was beaten. That wait now counts blocks too.
