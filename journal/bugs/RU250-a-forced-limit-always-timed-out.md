# RU250: A forced limit always timed out

Status: fixed

- **Found by** a model tester of [RU106](RU106-an-unseen-addition-outlasts-a-revocation.md)'s fix, which caused it. No release had it.
- **Showed:** on a healthy cluster with blocks of 2 s, `key limit --force` exited with 4 after two minutes. The build before took 8 s, and exited with 0.
- **Cause:** it watches for 60 blocks, which is all of the default `--timeout`. So does `key add --force` with a limit. The tests have faster blocks.
- **Fix:** both get a forced cancel's default of 4 minutes.
- **Cost:** none.
- **Test:** `cli.TestAForcedChangeOfAKeyHasTimeToOutlastEarlierOnesByDefault`.
