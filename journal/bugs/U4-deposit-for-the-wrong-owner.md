# U4: a deposit opened an account for a trading key or a revoked one

Status: fixed

- **Showed:** `deposit` with such a key opened a new account, which the key then emptied. `QUAYSIDE_ACCOUNT` also beat a typed `--key` in `statement`.
- **Cause:** every key with no working account of its own was taken for a new user's.
- **Fix:** a key that was revoked in the account that it opened gets no other, from `deposit` or `Client.DepositTo`. For a key that was ever added to an account, `deposit` wants `--account` or `--open`. A read refuses the variable beside a typed key that is not in that account.
- **Test:** `jobs.TestCommandsDoWhatTheyReport`, "deposits for other keys", and `client.TestNoDepositGoesToAnAccountOpenedWithARevokedKey`.
- **Cost:** a key's first deposit waits two blocks more, so that it sees any `key add`.
- **Not chosen:** refusing added keys outright. Anyone can add your key to their account, and so could bar you from opening one.
- **Failed attempt:** the first fix only refused to open an account. The key's thief could open one, and wait for the deposit.
- **Second reading:** tried a deposit for a revoked trading key, and reads with another account in `QUAYSIDE_ACCOUNT`; no fault found.
