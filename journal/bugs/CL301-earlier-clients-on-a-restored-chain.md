# CL301: on a restored chain, clients of 0.3.0 cannot follow a deposit or a withdrawal

Status: open

- **Found by** the second reading of [LV114](LV114-a-look-up-by-number-names-no-history.md), whose cost it is.
- **Showed:** on real processes, 80eb7e1's `deposit`, `withdraw --wait` and `withdraw --fast` each sent their transaction, and exited with 4. Each said not to send it again. The fast withdrawal was not sold.
- **Cause:** their look-ups name no history, so a verifier cannot tell a new number from a lost one.
- **Not taken:** answering them, which would again call a lost withdrawal paid.
- **Test:** `verifier.TestAnEarlierClientLooksUpItsNewDepositOnARestoredChain`, which is expected to fail.
