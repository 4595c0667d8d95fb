# PC10: a validator on an empty or old disk was not ready in 45 s

Status: not a bug. The node was short of processor time, and nothing was changed.

- **Showed:** the tester of the promises saw it fetch 7 to 10 blocks a second, under load on 200 ms blocks, on a machine short of cores (NODE-1, seed 916453248).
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
- **The first case again:** `faults` with that seed ran twice on three cores, where it asks for four, and broke NODE-1 both times. In the first run a stray load process took a quarter of a core: 2 of 12 checks broke, at 7 to 8 blocks a second. Without it, 1 of 15 broke, at 14 a second, and under the same fault nothing was posted for 9 s (NODE-2), which was not looked into. The scenario has not been rerun on an idle machine, so the promise is not yet shown to hold there.
- **Test:** none, since there is no change to hold.
