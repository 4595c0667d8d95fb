# VE22: one slow validator kept a returning verifier or sequencer out of a pruned ledger
Status: fixed

**How it showed.** A tester of the core had four ledger nodes prune, and the fifth serve old blocks at 4 kB/s. A returning verifier and sequencer fell further behind, with a snapshot on offer.
With that verifier as the only challenger, **a false root became final**. One lost chunk file on the fifth held a sequencer for good. With the fifth dead, both were back in a second.

**Cause.** A follower looked for a snapshot only if no node gave the block. [LG-D](LG-D-a-slow-peer-kept-a-node-out.md)'s fix had reached only validators.

**Fix.** While it fetches, a follower looks for a snapshot if it mostly waits, more nodes have pruned its next block than may lie, and no more than that keep it.
They must also be too slow to get it past the pruned blocks in a tenth of a window. The snapshot must lead that far. Fetching goes on until one has been checked, and is then judged once more.

**Failed attempt.** The first rule asked only for one look at under twice the ledger's pace. A tester of the fix paused a verifier, which took a needless snapshot on waking, and lost its history where block 1 was pruned.
A node that served at three times the pace also held a verifier for 46 to over 70 s, and once a false root became final. With the present rule, that script's verifier was ready in 8 s and won.

**Test.** `follow.TestAFollowerTakesASnapshotIfTheOnlyNodeWithItsBlocksIsSlow`. With the tester's script, both nodes were then ready in 9 s, and the liar lost.

**Cost.** Such a node takes the roots that it skips on trust until its refill has checked them, as after any snapshot (V2). A follower with sources asks each ledger node for its status every three block times.

Second reading, of the present rule: with three keepers, none of six paused and two restarted verifiers took a snapshot. With a keeper at 44 kB/s, the challenger was back in 11 s and won.
With one sound keeper, and block 1 pruned everywhere, 2 of 4 returning verifiers took a snapshot, and so lost their earlier history. That is a cost of the fix: a node cannot know that a lone keeper is sound.
