# ER420: a restore ends a replaced key, and does not add its successor

Status: open

**How it showed.** A model tester showed it on real processes, twice. A user replaced the paper key after the backup, and a lossy restore followed. The act revoked the old paper again, and the new one was never added.
With the phone lost before the app was next opened, neither paper opened the account. A phone that survives adds the new paper again. With `act --revoke 0` the old paper works.

**Cause.** [ER113](ER113-a-restore-revived-revoked-keys.md)'s fix carries a revocation whenever an older full key is left. It cannot know that this key will be lost, and an act carries no addition.

**Tried, and dropped.** [A patch](ER420-spare-replaced-keys.patch) has verifiers spare a full key if its account has a newer one. It changes no rule, and the test below then passes.
But on real processes, a stolen key that its owner had replaced spent again after the restore. `operate.TestARestoreRevivesNoKeyThatAVerifierSawRevoked` now has that case.

| why the key was replaced | as it is | with the patch |
| --- | --- | --- |
| it was stolen, or on a lost phone | safe, unless the other full keys are lost too | its holder can take everything, and revoke the owner's keys |
| it was lost, or was destroyed afterwards | locked if the other full keys are lost | the same |
| for no such cause, and it was kept | the same | safe |

The chain does not show which of these it was. The patch helps only in the last case and after a second loss, and harms in the first with no further mishap. So the revocation stays.

**Done.** `act` and the guide now say that added keys are gone, and what users must do. The open app already warns that the new spare key does not work, and adds it again.

**Weighed, and not built.**

- Sparing the key, and having the sequencers refuse it. Its thief would use the inbox.
- Adding the new key on a verifier's word. That verifier could then take any account.
- Carrying the signed transaction. A signature does not show that it was ever posted, or that its signer was still live. So the thief of the old paper could sign an addition, and have a false verifier carry it.
  The rules would have to check the frame against the lost block's signed header, and verifiers keep those frames. That is the fix left to try.

**Under frozen rules.** Only a transaction under the new signing id can add a key, and the lost one was signed under the old. So neither an act, a sequencer nor a verifier can add it with edition 3.
What needs no new rule is to lose less: to archive each signed block and its chunks at once, so that a restore goes back seconds. Verifiers keep no signed blocks, so that is a new store. It was not built.

**Test.** `verifier.TestARestoreEndsNoReplacedKeyWithoutItsSuccessor` is expected to fail.

Second reading: of the new words and the changed test only, which is stricter.
