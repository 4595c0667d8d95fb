# OP33: three commands went by the genesis's game after a decree had changed it

Status: fixed

- **Found by** a tester of the operator's tools.
- **Showed,** in 2 runs of 2: `watch --stake` refused two of the new, lower bonds, so that challenger did not start. `withdraw` promised 9 s for a payout that took 30, and `dispute show` said 64 parts of a duel that had 8.
- **Cause:** each read the genesis file.
- **Fix:** `watch` asks the ledger before it refuses a stake. `withdraw --wait` asks a verifier for the window. The other two figures are gone: `withdrawal` gives the time left, and each move its own steps.
- **Tests:** `jobs.TestCommandsGoByTheGameInForce` and `disputetext.TestADuelIsNotToldByTheTermsOfGenesis`. Both fail without the fix. The change to `withdraw` has none of its own.
- **Cost:** a stake below the first bond waits up to 10 s for the ledger. If that is silent the watcher starts, and a stake that is too low shows only in its alerts.

## Second reading

A tester who did not write 1efa9f0 ran it on real nodes, after a decree that lowered the bond and took the window from 40 blocks to 200, and found nothing.
`watch` started with exactly the new bond, refused a cent less, and started with the ledger down. `withdraw --wait` promised 31 s and took 31.
Plain `withdraw` and `dispute show` gave no figure from genesis. A decree that raises the bond was not run.
