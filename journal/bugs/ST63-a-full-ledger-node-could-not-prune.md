# ST63: a ledger node with a full disk could not prune

Status: fixed

- **Showed:** with `keep_blocks` newly set, every start ended in `the disk is full`.
- **Cause:** pruning followed a new checkpoint, which needs room.
- **Fix:** a node that stops for a full disk prunes by the checkpoint that it has, saves that afresh, and runs again. It gives up only if that frees nothing.
- **Test:** `validator.TestANodeWhoseDiskIsFullPrunesAndGoesOn`.
- **Rejected:** pruning at every start. The first pruning of an old chain takes hours, and a node with room can vote meanwhile.
