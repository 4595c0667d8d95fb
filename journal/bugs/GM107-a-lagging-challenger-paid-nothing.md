# GM107: A challenger whose replay was a batch behind paid no withdrawal

Status: fixed

**How it showed.** A model tester found it, on 80eb7e1. At a steady lag of 50 blocks, 636 withdrawals were final and none was paid.

**Cause.** A payout is proved under the ledger's last final root. Only replay told the engine what was final, so its final state got to each root after the next had replaced it.

**Fix.** When replay lags by half a batch and something is unpaid, the payer moves the final state to the ledger's root, which the node replayed a window ago.

**Test.** `verifier.TestAChallengerWhoseReplayStaysBehindStillPays`.

**Cost.** While that state is ahead of replay, a challenger that also serves reads refuses those of withdrawals, escrow and proofs, and clients ask again or elsewhere.
