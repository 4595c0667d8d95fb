# VE62: a challenger dropped history that the ledger was about to prune

Status: fixed

**How it showed.** In a second reading of [VE60](VE60-a-full-disk-dropped-unarchived-history.md)'s fix. A ledger with `keep_blocks` has block 1 until a batch has been final for that many blocks, which takes two weeks under a long window.
Until then a challenger held no ballast, and on a full disk it dropped history that its archive lacked. Once block 1 had gone, nothing could make that history again.

**Cause.** It asked which nodes have block 1 now. What it needed to know was which will have it when there is room again.

| option | why not |
| --- | --- |
| never drop, and always hold ballast | an earlier release's challenger has filled its disk with history, so it can get no ballast, and a duel would lose that room even where the ledger keeps everything |
| the status says `prunes` | a node of an earlier release says nothing, and would pass for one that keeps all |
| the status has `keep_blocks`, and the challenger works out the date | nobody knows when the disk will have room again |
| **the status says `keeps_all`, and only such nodes count** | |

**Fix.** A ledger that is set to prune is treated as one that has: the challenger holds ballast from the start, and drops nothing that its archive lacks.

**Test.** `verifier.TestAFullDiskCostsNoHistoryThatTheLedgerIsAboutToPrune`. The challenger wins a duel on a full disk in each case, and gives up history only where the ledger keeps all.

**Cost.** Ledger nodes of an earlier release count as pruning until they are upgraded. No node can foresee an operator who sets `keep_blocks` later, so the manual says to look for gaps first.
