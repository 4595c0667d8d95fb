# CL92: `withdrawal --fast` succeeded on another's withdrawal

Status: fixed

- **Showed:** on real processes, a restore lost sold withdrawal 5, and another user's then took that number. The first user ran the sale again, as the manual allows. It exited with 0 and said that the payee had the money.
- **Cause:** the command compared the key with the payee only if the withdrawal was unsold and unpaid. Both clients always did.
- **Fix:** it compares them first, and exits with 2.
- **Test:** `jobs.TestJobs/fast_withdrawals`.
