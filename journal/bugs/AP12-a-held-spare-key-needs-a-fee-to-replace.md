# AP12: a spare key that a lost phone holds cannot be replaced without a fee

Status: fixed in edition 3

- **Found by:** A model tester, on 80eb7e1. It is what [AP7](AP7-lost-phones-and-old-papers-still-spent.md) leaves.
- **Showed:** An account has credits and none of the first asset. After a takeover the lost phone still spends, and the new one says so.
- **Cause:** An account must keep a key, and a new one has a fee. Edition 3 waives that once for each account, and edition 2 never.
- **Fix:** Once the free key is gone, only a takeover can leave a phone with the spare. A takeover now keeps it in memory alone, for 10 minutes at most, which is time to sell something for the fee.
- **Cost:** The owner of such an account types the paper at each visit, until it can pay.
- **Rejected,** on paper: more free keys let anybody fill the key table. A key cannot be replaced in its place, since frames that it signed must stay authentic.
- **Left:** Under edition 2 a phone that signed up holds the account's only key. That key cannot revoke itself, and nobody else can add one, so only money helps.
- **Tests:** In `web/test/app/lost-keys.ts`, "a phone that cannot get a key of its own". "Before edition 3" is expected to fail.
- **Second reading:** found nothing in the code or its test. It was not tried in a browser.
