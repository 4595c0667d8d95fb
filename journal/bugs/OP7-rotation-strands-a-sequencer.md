# OP7: a rotation of the posting key stranded a restarting sequencer

Status: fixed

**How it showed.** One sequencer is dead, a second is stopped, and the key is rotated before it starts. It then waited for the dead one.

**Cause.** Every rotation ended every pledge, though only a rotation of the key to itself is meant to.

**Fix.** A pledge names the key of its epoch, and outlasts one rotation to another. A running node then gives it back and makes a new one.

**Test.** `TestARotationOfThePostingKeyEndsNoPledge`.

**Cost.** An optional field in a pledge. Two rotations while the node is stopped still end it, since the ledger keeps only a count and the last key. `Status` then names the awaited node.

Second reading: a pledge that is void stays void under any later rotation. A holder of the earlier release drops the key, which can only end a pledge sooner; its partner then does not log that it can restart. Nothing unsafe found.
