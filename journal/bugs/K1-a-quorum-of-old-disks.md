# K1: a quorum of old disks forked the ledger
Status: fixed

**How it showed.** Four of five validators came back on old copies of their disks while the fifth was down. They signed its heights again, and a posted transfer was gone.

**Cause.** The guard needs two quorums to share a member that has forgotten nothing. It counted only empty disks as forgetful, since nothing on an old disk shows its age.

**Fix.** Every start counts as forgetful, or *in doubt*, until the node has passed its fence, or has heard every validator and reached the tip.
With too many in doubt, nobody signs until all have reported. `/readyz` waits for the doubt to end, so restarts in turn still work while one node is down.

The fifth validator had also been told to move its data away. A node whose last block differs from its peers' now says that the ledger has forked, and no message or procedure discards a ledger node's data.

**Tests.** `validator.TestANodeWhoseBlocksConflictWithItsPeersSaysToKeepThem`, `validator.TestAQuorumOfOldDisksDoesNotSignAgainWhatAnAbsentValidatorHolds`, and `TestEachNodeCanRestartInTurnWhileAnotherIsDown` for what must still work.

**Cost.** After a power loss of the whole cluster, the ledger waits for every validator, or for a new machine with the missing key. So it does if three of five or seven start at once while another is down.
No rule can avoid that: four current disks and four old ones look alike. Reports keep their field `Blank`, so an earlier release counts a restarted peer as an empty one.

**Wrong guess.** At first the doubt ended only at the fence. Then one cut link between two validators kept a cluster from ever starting, which `TestRelayingCoversACutLink` does.
A node that has heard everyone now vouches for the others.

A node in doubt could also have forgotten its lock at the open height, which is [LE1](LE1-a-lost-disk-forgot-its-lock.md).

Second reading: the tests fail with the rule taken out, and pass under the race detector. With a liar among the five, two lost disks still forked, which is [DK10](DK10-a-liar-and-two-lost-disks.md). `status` could also let a restart in turn go on too soon, which is [DK12](DK12-status-hid-the-wait.md).
