# ER109: After the guide's restore, ledger nodes could not start

Status: fixed

**How it showed.** A model tester, on 80eb7e1. Blocks that `act` took from the archive, as root, stayed root's, and the node exited with `permission denied`.

**Cause.** To save time, the handing back skipped any folder of blocks that was the node's already.

**Fix.** It runs once, at the end, and skips nothing.

**Cost.** It looks at every file in `data/`, which under a long window are millions.

**Test.** `act.TestRootHandsBackWhatItAddsToTheNodesOwnFolders`, which needs root.
