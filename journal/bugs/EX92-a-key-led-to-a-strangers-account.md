# EX92: the explorer gave a stranger's account for a key, and said other untrue things

Status: fixed

- **Found by:** A model tester, on 80eb7e1.
- **Showed:** A search for a key opened an account that had only added it. A repeated payment read as unpaid. Any unknown hash was "not posted yet". `EUR/USD` and `tx` with an id were not found. Fees were not shown, addresses lost their checksums, one forfeit seemed two, and lists ran on into empty pages.
- **Cause:** The search ignored `opened_account` and `revoked`, and changed `/` in the query alone. The rest were left out of the pages.
- **Fix:** Only a live opening key opens an account unasked, and the other matches say what they are. The pages show the rest.
- **Test:** `web/test/explorer.test.ts`. The note on a forfeit in several batches, and a trade's fees, have no test.
