# Flake p: a test dropped a restarted validator's last vote

Status: fixed

- **How it showed.** `comet.TestDatesRunOnThoughTwoClocksAreBehindAndAValidatorIsDown` stood for good in 4 of 112 runs, 28 at a time. It restarts one of the four validators that are up.
- **Cause.** Each of the three hangs that were read lacked one vote: the restarted validator's. Its signer had recorded that vote, and the stop came before consensus logged it.
  The guard casts such a vote again. The test went round the guard, and threw away the votes that the signer returned.
- **Wrong guess.** That a real ledger would halt too. It does not, but no test showed that for round 0.
- **A first fix that was not enough.** Through the guard, 8 of 280 runs still stood. The validator was the next round's proposer, and rightly withheld a proposal that it might have signed before.
  The others waited for it, since the test's cluster lets no round time out. A real one loses that round.
- **Fix.** The test restarts through the guard, and lets rounds time out from then on. None of 320 runs failed, 80 at a time. It still fails if a restarted validator's dates stand still. The product is unchanged.
- **New test.** `TestAVoteThatAStopKeptFromTheLogIsCastAfterTheRestart` stages that stop, for each kind of vote. It hangs if the last vote is not cast again.

Second reading: the test is as strict. It failed in 3 runs of 3 once a restarted validator's dates were made to stand still, and the new one hung once the last vote was dropped.
The product has one caller of `signer.allow`, which casts what that returns.
