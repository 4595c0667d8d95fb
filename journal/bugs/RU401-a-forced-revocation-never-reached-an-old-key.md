# RU401: A forced revocation never reached a key behind 2,048 newer ones

Status: fixed

- **Found by** a model tester, on real processes.
- **Showed:** `key revoke PUBLIC_KEY --force` sent seven transactions in 90 s, each for a fee, and exited with 4. The key still worked.
- **Cause:** `revoke_public_key` looks through 2,048 keys, and then answers `cut_short`. The command took that for an order's outcome, which is no failure. It then saw that the key worked, and sent the same again.
- **Fix:** after `cut_short` it revokes the key's entries by their numbers, as under earlier editions.
- **Cost:** one wasted transaction, on such an account only.
- **Test:** `jobs.TestAForcedRevocationReachesAKeyBehindThousandsOfNewerOnes`.

Second reading: by reading, an account with over 2,048 keys cannot bar an addition, since `cut_short` comes first. The command still watches for one.
