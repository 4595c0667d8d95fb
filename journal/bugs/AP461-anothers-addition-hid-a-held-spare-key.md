# AP461: another holder's addition hid that a lost phone held the spare key

Status: fixed

- **Found by** a model tester, on 6b263ea, in Chromium.
- **Showed:** a phone signed up and was closed. A second phone, or `key add`, then used the paper. A later takeover kept the paper, and the first phone paid 4,000 USD.
- **Cause:** [AP7](AP7-lost-phones-and-old-papers-still-spent.md)'s fix took any addition that the spare key had signed for that of the phone which signed up.
- **Fix:** the phone that made the paper ends its own addition with a `sweep`, which does nothing. A takeover offers to replace an account's opening key unless it finds that among the key's last 16 transactions.
- **Not chosen:** deriving the phone's key from the paper, which would let an old paper sign as the phone.
- **Cost:** an account from before 0.4.0 or edition 2 is offered a new paper at its next takeover. The user can untick it.
- **Test:** "somebody else's addition does not hide that the lost phone holds the spare key", in `web/test/app/lost-keys.ts`.

Second reading: the tester's case now signs the lost phone out. A second sign-up with the same paper did not: see [AP580](AP580-a-second-sign-up-keeps-a-lost-phones-key.md).
