# U3: a key had other rights than `key add` said

Status: fixed

- **Showed:** a key with full rights was added again, said to have "the right to trade, and no other", and paid out 40,000 USD.
- **Cause:** a second entry in the key table does not end the first, and the command reported what it had sent.
- **Fix:** `key add` refuses a key that works in the account with other rights, and looks again after its transaction is posted.
- **Test:** `jobs.TestCommandsDoWhatTheyReport`, "a key added again".
- **Cost:** changing a key's rights takes `key revoke` first.
- **Not chosen:** revoking and adding in one transaction. Its operations fail one by one, so a missing fee would only revoke.
- **Second reading:** added and revoked a key with the built command, and read both checks; no fault found.
