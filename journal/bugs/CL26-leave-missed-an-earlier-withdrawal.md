# CL26: `leave` said that all was paid while a withdrawal was not

Status: fixed

- **Found by** a tester of the core, by reading, and shown by a tester of the clients' fixes.
- **Showed:** an account withdrew, and then paid 60,000 rows that emptied it. `leave` exited with 0, and so would not have backed the withdrawal's root.
- **Cause:** it looked for the account's last withdrawal in the statement's last 50,000 lines.
- **Fix:** it reads all of the statement that its verifier has.
- **Test:** `jobs.TestLeavingSeesAWithdrawalBehindAPageOfTheStatement`.
- **Cost:** one more read for each 50,000 lines.
- **Second reading:** on real processes, `leave` now waited for a withdrawal behind 60,000 lines, in 2 of 2 tries.
  With under 1 GiB of disk free, it still said that all was paid, in 2 of 2 tries: its verifier had dropped the withdrawal's history, behind 3 million payments of other accounts.
  On a roomy disk it waited.

So if the record of the oldest open withdrawal is gone, `leave` now waits for all that the chain has made so far, and may lend a bond for them (`leave.TestAWithdrawalThatHistoryHasDroppedIsNotTakenForFinal`).

Second reading, of that: on real processes with under 1 GiB free, `leave` exited with 0 only once the withdrawal was paid, in 3 of 3 tries.
In two of them nobody backed the roots: it lent a bond and got it back, or exited with 10 if the paying key had none.
What it printed meanwhile is [CL34](CL34-a-backed-root-was-called-unbacked.md).
