# AP11: a sign-up on a slow devnet drew the faucet twice

Status: fixed

- **Found by:** A model tester, on 80eb7e1.
- **Showed:** A new account had twice the test money. A browser test once timed out waiting for the single amount, probably for this reason.
- **Cause:** The screen that asks is drawn anew when its verifier goes stale, and asks again.
- **Fix:** A sign-up asks with `?once`, and the faucet then gives nothing to a key that has an account.
- **Test:** `web/test/app/keys.ts`, "a sign-up that asks again".
