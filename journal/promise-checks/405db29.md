# The full check of 405db29

All 63 scenarios ran on [seed 976819768](405db29-976819768.txt), in 10 minutes on 32 cores, and each finished. 156 rows held, 17 are by hand and were not tried, and four broke.

| row | scenario | cause |
| --- | --- | --- |
| ROOT-7, and so BRIEF-2 | `window-only` | The known issue GM1. |
| READ-6 | `moved`, `upgrade` | The checker's mistake. On an upgraded chain it forgot order events, and so did not expect the operator's removal of an ended order in its owner's feed. Both records hold under the judge of 4a105a9. |
| RESTORE-1 | `rolled-back` | **Open.** See below. |

The three records with relays also hold under that judge, which allows only the latest candle.

## RESTORE-1

Every validator went back to an image at block 165, behind an act that said that nothing was lost. Only the sequencers remembered block 196, and all nodes started together.
The ledger made 39 more blocks before it halted. Block 171 of those had 47 transactions that were signed and posted in the lost blocks. The lossy act then cut at 204, and so kept them. Each is in the chain once.

- **The product** went on for those blocks though readers had outlived the rollback. By [its page](../../docs/operators/ledger-node.md#a-rollback-that-nobody-declared), a sequencer shows its header when it starts, and a node then signs nothing. The sequencers logged the loss about 3 s after their start. Why not sooner was not traced.
- **The checker** took 165 as the last act's cut, where the command said 204. It reads the last cut in the act's file, which here was the earlier act's. With 204, the judge would have passed this, since nothing counted again after the declared restore.

The judge was left as it is: the right cut would make it less strict, and would hide the first point. The scenario was not run again.
