# AP580: a second sign-up with one paper leaves the lost phone its key

Status: fixed

- **Found by** the author of [AP461](AP461-anothers-addition-hid-a-held-spare-key.md)'s fix, by reading. Its second reader showed it in Chromium.
- **Showed:** a phone makes a paper, and is lost before the account opens. A second takes that paper, finds no account, and uses "Sign up with this key". The account opens, and the lost phone pays 4,000 USD.
- **Cause:** a phone holds the spare key until it has added its own. Only a takeover offers to replace that key, and a sign-up does not.
- **Fix:** that button is gone, so only a new paper signs up. A paper with no account waits until one is open, and then takes over, which offers to replace it.
- **Not chosen:** having such a sign-up replace the paper as soon as the account opens. The lost phone would spend until the second was next opened, with nothing to tell the user so.
- **Cost:** a paper alone no longer shows its sign-up code or draws the faucet. Whoever has not sent the code creates an account with a new paper. An account that was opened this way earlier still needs its spare key replaced.
- **Test:** "the paper of a phone that is lost before its account opens can only take over, which ends it", in `web/test/app/lost-keys.ts`.

Second reading, of the code and the changed tests only: they are as strict as before. Nobody else has tried the fix in a browser.
