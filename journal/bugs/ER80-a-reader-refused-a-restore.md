# ER80: a reader that knew only some lost changes never followed the restore

Status: fixed

**How it showed.** By reading. Validators change twice after a backup, and a reader is stopped between the two. After the restore it refused the only handover that any node served. Anyone could put a wiped validator or a new reader in that place, by showing it the first change alone.

**Cause.** A restore that drops the reader's newest era had to have a quorum of that era among its own voters. Later changes had retired them.

**Fix.** That is asked only if the handover's run of acts does not pass through that era. If it does, that era's quorum has signed the next act of the run.

**Test.** `era.TestAReaderThatKnowsOnlySomeLostChangesFollowsTheRestore`.

**Second reading,** on real processes of 86ce690. A watcher that knew the first of four lost changes followed the restore. So did `proof check` with only the genesis.
