# CL150: an account that a thief had opened passed for a key's own

Status: fixed

- **Found by:** A model tester, on 80eb7e1.
- **Showed:** A repeated `onboard` gave a carrier's number as that of an account opened for its revoked key, and 90,000 USD went there. `deposit` credited an account that a revoked trading key's thief had opened. `deposit --open` paid into `QUAYSIDE_ACCOUNT`.
- **Cause:** [U4](U4-deposit-for-the-wrong-owner.md) mended only `DepositTo`. `Openers`, `OwnKey` and the other clients' signers passed over a revoked opener to a later one. `deposit` asked no question once the key had any account, and read the variable before the flag.
- **Fix:** In all three clients a key's own account is the first that it opened. `deposit` asks whenever the key's oldest entry is an addition. `--open` beats the variable, and is refused beside `--account`.
- **Test:** `client.TestARevokedKeysLaterAccountIsNotItsOwn`, its twins in `scripted.test.ts` and `test_reading.py`, and "deposits for other keys" in `e2e/jobs`.
- **Cost:** A key that was revoked in its first account must name any later one. One that was added before it opened an account needs `--open` at each deposit.
