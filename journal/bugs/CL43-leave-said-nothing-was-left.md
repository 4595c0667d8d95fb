# CL43: `leave` said that nothing was left in an account that had been paid meanwhile

Status: fixed

- **Found by** a tester of the clients.
- **Showed:** somebody paid the account 1,250.50 USD while `leave` waited for its window. It ended with "nothing is left in it", in 2 runs of 2. A user who then discarded the key would lose that money.
- **Cause:** it read the balances before the wait, and reported them after it. By reading, it likewise said "all withdrawals" of those that it had counted before the wait.
- **Fix:** it reads the balances last, and names the block up to which the withdrawals are paid.
- **Test:** `jobs.TestLeavingNamesMoneyThatCameWhileItWaited`, which fails without the fix.
- **Cost:** three more reads, and the field `paid_as_of` in its JSON.
- **Rejected:** withdrawing the new money too. A stranger could then keep the command paying fees for ever.

Second reading, on real processes: the last line, or its JSON, matched `balance` after transfers of two assets and a further withdrawal during the wait, and when nothing came.
It also named a deposit that came while the command had a bond locked, with the sequencers gone. A second run took what was left, 3 times of 3. Nothing was found.
