# CL721: a client of 0.3.0 called a lost withdrawal paid

Status: fixed

- **Found by** a model tester, on real processes. [CL301](CL301-earlier-clients-on-a-restored-chain.md)'s fix caused it.
- **Showed:** a restore lost withdrawal 0, of 7,000 USD. The program's next withdrawal got that number, and `wait_until_paid(0)` for the lost one said paid. Behind nginx with `keepalive`, a stranger's withdrawal did the same.
- **Cause:** a verifier answered for a bare number if it had told that number on the same connection. That does not show which withdrawal is meant.
- **Fix:** that memory is gone. On a restored chain, a withdrawal's number always needs its signing id.
- **Not taken:** answering for numbers beyond the lost history's last. No verifier can know that it saw all of that history.
- **Cost:** there, clients of 0.3.0 again cannot follow or sell a withdrawal that they have just made. It is still paid.
- **Test:** `verifier.TestAnEarlierClientFollowsItsDepositAndNoLostWithdrawalOnARestoredChain`. It replaces one that wanted the answer.

Second reading: on real processes, 0.3.0's `withdraw` and `withdrawal` work on a chain that was never restored. By reading, nothing has changed there. The new test is as strict about a lost number.
