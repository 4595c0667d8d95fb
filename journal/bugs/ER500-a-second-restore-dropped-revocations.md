# ER500: a second restore dropped the revocations that the first had carried

Status: fixed

- **Found by** a model tester, on real processes.
- **Showed:** the disks were lost again while a restored ledger waited for its challenger. The second act revoked nothing, and the revoked key paid 500,000 USD.
- **Cause:** a draft took its list only from verifiers' states, and those had not yet run the first act's.
- **Fix:** it adds the keys and offices of every earlier restore in its run. A rule of the ledger could do that too, but signers would not see the whole list, and `--revoke 0` could not overrule it.
- **Test:** `act.TestASecondRestoreRevokesWhatTheFirstDid`.

Second reading: the first script now passes on real processes. By reading, keys of a lost history that the cut lacks are passed over, and a pair that name each other as keepers cannot end both.
