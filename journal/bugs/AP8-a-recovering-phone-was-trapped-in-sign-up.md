# AP8: a recovering phone was trapped in sign-up, while the lost one stayed live

Status: fixed

- **Found by:** A model tester, on 80eb7e1.
- **Showed:** A replacement paper that was typed with no account number led to "Sign up with this key", and nothing led back.
- **Cause:** Only the key that opened an account finds it, and the wait for an account had no way out.
- **Fix:** A key that has been added anywhere asks for its account's number. The wait has a button that starts again.
- **Test:** `web/test/app/lost-keys.ts`, "a replacement paper asks".
