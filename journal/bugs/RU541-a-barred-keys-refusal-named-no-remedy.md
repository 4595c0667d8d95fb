# RU541: a barred key's refusal named the wrong cause, and no remedy

Status: fixed

- **Found by** a second reader of [RU106](RU106-an-unseen-addition-outlasts-a-revocation.md), whose fix caused it, on real processes.
- **Showed:** a key was revoked, and then again with `--force`. `key add` failed, saying that it "was revoked with --force before it had been added". A trading key's refused transfer said that too.
- **Cause:** the rules bar any key that does not work when its revocation is forced, and one text served every `not_allowed`.
- **Fix:** only a refused addition speaks of the bar, and says to add the key with `--force` or make a new one.
- **Test:** `jobs.TestABarredKeysRefusalSaysHowToAddIt`.
