# CL200: a cancel ran in an account that a stranger had opened for the key

Status: partly fixed

- **Found by** a model tester, as a lead.
- **Showed:** a stranger opened an account for a trading key. `order cancel-all` with no `--account` then said that all were cancelled, and the real orders rested. Go's cancels also passed over a revoked owner's entry to a later account.
- **Cause:** [CL150](CL150-a-thiefs-account-passed-for-a-keys-own.md) had made only `deposit` ask about a key whose oldest entry is an addition.
- **Fix:** in all three clients and every command, an account is taken unnamed only from the key's oldest entry. `order cancel-all` names the account.
- **Cost:** a stranger who adds your public key before you open your account makes you name that account for good.
- **What no client can tell:** an account that was opened for a key before it was added anywhere is its own, whoever paid for that.
- **Tests:** `client.TestNothingIsSignedForAnAccountThatAStrangerOpenedLater`, and its twins in `scripted.test.ts` and `test_reading.py`.
- **Left:** if the stranger's account is the older, a cancel that names no account still runs there (`client.TestNoCancelGoesToAnAccountThatAStrangerOpenedFirst`). Refusing every key with two accounts would let any stranger stop an owner's cancels.
