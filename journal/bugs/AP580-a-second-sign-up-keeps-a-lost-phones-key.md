# AP580: a second sign-up with one paper leaves the lost phone its key

Status: open

- **Found by** the author of [AP461](AP461-anothers-addition-hid-a-held-spare-key.md)'s fix, by reading. Its second reader showed it in Chromium.
- **Shows:** a phone makes a paper, and is lost before the account opens. A second takes that paper, finds no account, and uses "Sign up with this key". The account opens, and the lost phone pays 4,000 USD.
- **Cause:** a phone holds the spare key until it has added its own. Only a takeover offers to replace that key, and a sign-up does not.
- **Not tried:** having such a sign-up make a new paper, and replace the old one as soon as the account opens.
- **Test:** "a phone that is lost before its account opens cannot spend once another has signed up", in `web/test/app/lost-keys.ts`, which is expected to fail.
