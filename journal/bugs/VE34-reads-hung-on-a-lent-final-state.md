# VE34: reads waited without a limit for the final state

Status: fixed

**How it showed.** By reading. Proofs, `GetWithdrawal` and `GetEscrow` waited for a final state that was lent, loading or being mended, even after their callers had gone. A proof held one of the few turns that books, feeds and history share.

**Fix.** They wait 2 s, a proof before it takes its turn, and then say `unavailable`, so that clients ask another verifier.

**Tests.** `replay.TestAReaderNeedNotWaitForAFinalStateThatIsLent`.
