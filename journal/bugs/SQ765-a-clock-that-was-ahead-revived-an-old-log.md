# SQ765: a clock that was once ahead let an abandoned log win

Status: fixed

**How it showed.** A model found it as a tester, on real processes. One sequencer's clock was an hour ahead at a joint start, and one node was backed up. All three disks were then replaced, and the cluster went on.
Ten payments were accepted, all three stopped, and that backup was put in place of one disk. None of the ten was posted, though two disks had them.

**Cause.** Nodes that start together took the highest of their clocks as the term. The abandoned branch thus had a higher term than its successor, and Raft prefers that.

**First fix.** They take the middle one. A node that is running and sure reports its present clock, since beside its old proposal one clock that is behind would be the middle.

**Not taken.** Letting two logs outvote a third: that third may be the only disk that was not restored. Asking the ledger which log has its last chunk needs a new report between nodes, and the protocol was frozen.

**What that left.** The same loss, if two clocks were ahead, or one was while only two nodes started, or under an earlier release. So too if two were behind when the new branch began.

**Second fix.** Terms follow from the block of [the fence](../fence.md), and from no clock.

**Test.** `sequencer.TestAnAbandonedLogNeverOutranksTheOneThatFollowedIt` failed before. It replaces two tests of the middle clock.

Second reading, of the first fix: the tester's script lost nothing with one clock ahead or behind. Nine restarts of one to three nodes, some with an empty disk, lost nothing and took no more elections than before. Beside a node of 0.3.0 they lost nothing either.
