# ER420: a restore ends a replaced key, and does not add its successor

Status: open

**How it showed.** A model tester showed it on real processes, twice. A user replaced the paper key after the backup, and a lossy restore followed. The act revoked the old paper again, and the new one was never added.
With the phone lost before the app was next opened, neither paper opened the account. A phone that survives adds the new paper again. With `act --revoke 0` the old paper works.

**Cause.** [ER113](ER113-a-restore-revived-revoked-keys.md)'s fix carries a revocation whenever an older full key is left. It cannot know that this key will be lost, and an act carries no addition.

**Weighed, and not built.**

- Sparing a key that was replaced. A stolen paper is usually ended in just that way, so its thief would be back.
- Adding the new key on a verifier's word. That verifier could then take any account.
- Carrying the signed transaction. A signature does not show that it was ever posted, or that its signer was still live. So the thief of the old paper could sign an addition, and have a false verifier carry it.
  The rules would have to check the frame against the lost block's signed header, and verifiers keep those frames. That is the fix left to try.

**Test.** `verifier.TestARestoreEndsNoReplacedKeyWithoutItsSuccessor` is expected to fail.
