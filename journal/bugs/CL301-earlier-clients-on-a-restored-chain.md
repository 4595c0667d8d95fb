# CL301: on a restored chain, clients of 0.3.0 cannot follow a deposit or a withdrawal

Status: partly fixed

- **Found by** the second reading of [LV114](LV114-a-look-up-by-number-names-no-history.md), whose cost it is.
- **Showed:** on real processes, 80eb7e1's `deposit`, `withdraw --wait` and `withdraw --fast` each sent their transaction, and exited with 4. Each said not to send it again. The fast withdrawal was not sold.
- **Cause:** their look-ups name no history, so a verifier cannot tell a new number from a lost one.
- **Fix:** a deposit's look-up is answered if it names a height, as those clients do only for one that they have just sent. Verifiers also answered for the last 256 withdrawals that they had told a connection, which [CL721](CL721-an-earlier-client-called-a-lost-withdrawal-paid.md) took out.
- **Not taken:** answering every caller that has read before, which would again call a lost withdrawal paid. Remembering by IP address would do that to neighbours.
- **Test:** `verifier.TestAnEarlierClientFollowsItsDepositAndNoLostWithdrawalOnARestoredChain`.
- **Left:** it cannot follow or sell a withdrawal (`TestAnEarlierClientFollowsItsWithdrawalOnARestoredChain`). Its request has the same bytes as one for a lost number, so no verifier can answer one and refuse the other.

Second reading of the first fix: on real processes with two verifiers, after a lossy restore, 0.3.0's `deposit` and `withdraw --fast` both finished, and its `withdrawal 1` was refused. No proxy was tried.
