# ER420: a restore ends a replaced key, and does not add its successor

Status: partly fixed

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

**Losing less.** A ledger node now puts each block in its archive at once, if that is not on its own disk, and a lossy act runs those. So a replacement is lost only if it came in the last seconds, or there is no such archive.

| choice | why |
| --- | --- |
| One block to a file | A file that reached over a later restore's cut would lead the next restore into the history that was given up. |
| Files apart from the volumes, which are deleted | Volumes of a few blocks would make millions of files a year. A ring of fixed names needs no right to delete, but is as large as the longest window. |
| None on the node's own disk | It would be lost with the blocks, and would double the writes. So the default archive gains nothing. |
| An act's block is dated by its number | Its own date is that of the last block kept, so it lost to the block that it had replaced. |

`validator.TestARestoreKeepsTheBlocksThatNoVolumeHasYet` failed before. Its cost in processor time at high rates was not measured: it checks, hashes and sends each block a second time.

**Test.** `verifier.TestARestoreEndsNoReplacedKeyWithoutItsSuccessor` is expected to fail.

Second reading: of the new words and the changed test only, which is stricter.

Second reading of the tail: a node that started before its archive's disk was mounted took the folder for its own disk, kept no tail, and did not say so. It now counts a disk that it has known as apart
(`archive.TestNothingIsStoredWhereADiskWasMounted` failed before). `validator.TestARestoreKeepsTheLongestOfTailsThatEndApartOrHaveHoles` and `TestNoBlockWaitsForAStoreThatHangs` found nothing.
By reading, a restore does not notice a tail that begins over two spans after the last block that it can run, as in a copy that lacks its last volumes.
