# PA106: `pay` misjudged accounts and keys on a restored chain

Status: fixed

- **Found by** a model tester, on 80eb7e1.
- **Showed:** it passed a missing account and denied a real one. It refused a file for ever because a lost key's number had gone to a stranger.
- **Cause:** it took account numbers to have no gaps, and its journal kept a key's number with no signing id.
- **Fix:** it looks up each payee from after a restore. The journal keeps the signing id, and a key counts only if it is the payer's.
- **Cost:** one read for each 256 such payees.
- **Tests:** `payrun.TestAccountsAreFoundOnEitherSideOfARestoresGap`. The lost key was staged on real processes, before and after.
