# LG5 (also OP1): an unpruned node deleted its history after an outage
Status: fixed

**How it showed.** A node that keeps every block came back when its peers had pruned its next one, or while the other unpruned node was away for a moment. It answered 410 for its old blocks, and deleted them at its next checkpoint.

**Cause.** Starting from a peer's checkpoint raised the node's oldest block, and pruning ran up to that whatever `keep_blocks` said.

**Fix.** With `keep_blocks = 0` nothing is pruned, and any block on the disk is served. The node fills the gap, newest block first, as soon as a peer has it. Until then it warns, and `quayside status` shows where its unbroken history starts.
A node also tries its peers for three block times before it takes a checkpoint.

**Test.** `validator.TestANodeThatKeepsEveryBlockKeepsThemThroughAnOutageAndFetchesTheRest`.

**Not chosen.** Never taking a checkpoint while a peer is away. The ledger would stop for good if that peer were dead and this node's vote needed.

**Cost.** A node whose pruning is turned off now fetches the whole history.

Second reading: read the leap and the filling of a gap against a second leap, a restart and a change of `keep_blocks`. None deletes a block on an unpruned node. Filling a gap could stop the node, which is [DK13](DK13-a-filled-gap-called-damage.md).
