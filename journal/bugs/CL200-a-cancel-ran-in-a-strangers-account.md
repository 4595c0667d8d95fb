# CL200: a cancel ran in an account that a stranger had opened for the key

Status: partly fixed

- **Found by** a model tester, as a lead.
- **Showed:** a stranger opened an account for a trading key. `order cancel-all` with no `--account` then said that all were cancelled, and the real orders rested. Go's cancels also passed over a revoked owner's entry to a later account.
- **Cause:** [CL150](CL150-a-thiefs-account-passed-for-a-keys-own.md) had made only `deposit` ask about a key whose oldest entry is an addition.
- **Fix:** in all three clients and every command, an account is taken unnamed only from the key's oldest entry. `order cancel-all` names the account.
- **Cost:** a stranger who adds your public key before you open your account makes you name that account for good.
- **What no client can tell:** an account that was opened for a key before it was added anywhere is its own, whoever paid for that.
- **Tests:** `client.TestNothingIsSignedForAnAccountThatAStrangerOpenedLater`, and its twins in `scripted.test.ts` and `test_reading.py`.
- **Second fix,** for a stranger's account that is the older. Refusing every key with two accounts would let any stranger stop an owner's cancels. But only a key's holder can use its nonces.
  So while a key has signed nothing in its own account, a cancel must name the account if the key works in another. That refuses no cancel that could have done anything, since such an account has no orders.
  Other signers must name it if the key has signed in another, which no stranger can bring about unless a sequencer lies for it.
- **Its cost:** a key that has traded only for others names its own account once. A stranger can make a new owner name it for a cancel, until the owner's first transaction is posted.
- **Its tests:** `client.TestNoCancelGoesToAnAccountThatAStrangerOpenedFirst`, and the same shared cases in TypeScript and Python.
- **Left:** once the key has signed in the stranger's account, by mistake, it looks just like an owner who also trades for another. `client.TestNoCancelGoesToAStrangersAccountWhereTheKeyOnceSignedByMistake` is expected to fail.

Second reading: on real processes, an owner whose key had signed only for another account was refused until it named its own once, as the manual says. `balance` is refused then too.
