# ER84: empty disks and `--lossy` gave up the whole chain, though there was a backup

Status: fixed

**How it showed.** A slip in our script started new ledger machines before the restore. `status` said that the ledger had been rolled back, and to run `act --lossy` if no validator had a later disk. The guide's loop then signed an act that kept no block.
The chain was healthy, and every account was gone. No later act can take back a cut, so the backup was useless.

**Cause.** `--lossy` agreed to a loss of any size, and the advice did not mention backups.

**Fix.** A signer wants `--from-genesis` for an act that keeps no block. So it does for a chain that empty disks have founded again, which shows by a block 2 that is later than the header of the rollback. `status` and the guide name the backup first.

**Test.** `act.TestEmptyDisksGiveUpTheWholeChainOnlyWhenToldTo`.

**Left.** `act` cannot know that a backup is later than old images. It prints the date of the cut.

**Second reading,** on real processes of 86ce690. `act --all --lossy` on empty homes wanted `--from-genesis`, and so did a signer of such a draft from a node that is no validator. A signer with the backup refused that draft.
