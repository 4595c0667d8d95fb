# PC10: a validator on an empty or old disk was not ready in 45 s

Status: partly fixed. What is left shows only where the node is short of processor time.

- **Showed:** the tester of the promises saw it fetch 7 to 10 blocks a second, under load on 200 ms blocks, on a machine short of cores (NODE-1, seed 916453248).
  With seed 716344742 it voted after 49 s in `faults`, and after 64 s in `pruned-faults` (NODE-7).
- **Suspected:** a fixed wait for each block, which a fast ledger would outrun.
- **Measured** by the developer, once each, on a crowded machine. Four validators, three sequencers, a verifier and the load had two cores. The fifth validator started empty on a third, alone or beside four busy loops.

  | blocks, load | its share of the core | blocks a second | the ledger's | processor time a block | a voting peer's |
  | --- | --- | --- | --- | --- | --- |
  | 100 ms, none | 58%, alone | 105 | 9.1 | 5.5 ms | 24 ms |
  | 100 ms, none | 24% | 23 | 9.5 | 11 ms | 24 ms |
  | 200 ms, 3,000 a second | 61%, alone | 28 | 4.4 | 22 ms | 40 ms |
  | 200 ms, 3,000 a second | 23% | 10 | 4.7 | 23 ms | 40 ms |

  There is no fixed wait: the quickest block took 3.5 ms, and the median wait for the next one was under 5 µs in each row. With one peer frozen, it fetched 43 loaded blocks of 100 ms a second.
- **Cause:** the rate is the node's share of a core over the work of a block. A fifth of a core gives the tester's figure. That work is about half a voting peer's, so a node with a peer's share gains on the ledger. One with much less does not: beside eight busy loops it fetched 4 a second, while the ledger made 9.
- **The first case again:** `faults` with that seed ran twice on three cores, where it asks for four, and broke NODE-1 both times. In the first run a stray load process took a quarter of a core: 2 of 12 checks broke, at 7 to 8 blocks a second. Without it, 1 of 15 broke, at 14 a second, and under the same fault nothing was posted for 9 s (NODE-2), which was not looked into.
- **The second case again,** on 8393355 with seed 716344742, once each. The two idle runs were side by side on 32 cores.

  | scenario | cores used | verdict | slowest start to vote | where that time went |
  | --- | --- | --- | --- | --- |
  | `faults`, idle | 6.3 | 15 of 15 checks held | 5.8 s | 477 blocks, at 83 a second |
  | `pruned-faults`, idle | 6.7 | 6 of 6 held | 9.0 s | 3.0 s before it seeks a checkpoint, 4.3 s for the checkpoint's 312 blocks, 1.6 s for the 137 since |
  | `faults`, held to three cores | 2.5 | 2 of 11 broke | over 45 s | 465 blocks, at 10 a second |

  In the last, the scheduler's counts were read twice a second through three rejoins. The node ran for 0.35 to 0.40 of a core, and its threads queued for a core about nine times as long as they ran.
  One was ready to run in at least 97% of the readings, so it was not waiting for a timer or a peer. That run's other break is [LE9](LE9-a-restart-in-mid-rejoin-waits-for-a-challenger.md).
- **Not changed:** the 3 s before a checkpoint is sought. It is the only long fixed wait. Without it, the node that took 64 s would still have been late.
- **Fix.** The time grew with the chain: at the idle rate, 45 s was about 3,500 of that scenario's blocks. A node that expects to take over 10 s now starts from a peer's checkpoint and the undecided batches, and fills the gap once it is in step.
  On an idle ledger the last final batch can be as old as the chain, so an unpruned node fetches only the open batch's blocks first if nothing is undecided.
- **Cost.** The blocks that it passes over could have shown it a vote that its disk has lost ([DK11](DK11-two-liars-and-a-lost-disk.md)), so it counts its disk as old. That can withhold its vote, so it takes no such shortcut while the ledger stands still.
- **What is left.** The promise names no least share of a processor, and no rule lets a node gain on a ledger that it cannot run fast enough.
- **Tests.** `validator.TestANodeFarBehindVotesFromACheckpointAndFillsTheGapLater` makes each old block take a second. `TestANodeThatRunsBlocksMoreSlowlyThanTheLedgerRejoins` does so for every block, and is expected to fail.
  The first test of this bug let a process run for 1 ms in 250. The scheduler decided its result, so it was allowed to pass, and could show nothing.
