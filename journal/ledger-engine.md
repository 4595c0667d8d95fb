# CometBFT's consensus, without its node

## Problem

The ledger must hold 2 s blocks of up to 24 MB, feed 50 verifiers, and run at 100 ms for demos. A prototype of
CometBFT v0.40.1's stock node, with 7 validators as processes on one 32-core machine, showed what that takes:

| set-up | MB a block | mean interval | time to agree | cores a node | bytes written per byte |
| --- | --- | --- | --- | --- | --- |
| near the defaults | 4.9 | 2.21 s | 1.93 s | 0.40 | 8.3 |
| own pool, open links, paced | 4.5 | 2.00 s | 0.18 s | 0.21 | 7.8 |
| the same | 24 | 1.99 s | 0.76 s | 0.66 | 10.2 |
| and late relay, flat parts | 4.5 | 2.00 s | 0.12 s | 0.14 | 2.0 |
| the same | 24 | 1.99 s | 0.48 s | 0.30 | 2.0 |

JSON-RPC served blocks at 13 MB/s, and raw bytes at 270 to 300 MB/s. The `app` mempool took twice the CPU of our own pool.

## Choice

By then the prototype had replaced the pool, the dialer, the block store's insides and the way blocks are read. Reading the
rest showed more to undo: block sync runs only at a start, the log keeps 1 GB, and a panic in consensus is logged
and survived. So we build from `consensus.State`, its reactor and the p2p switch, and drop `node.Node`.
We did not build the product on `node.Node` as well; the prototype stands for that option.

- **No database.** Validators and parameters never change, so CometBFT's state follows from the last block and our hash.
  A test compares the derived state with the computed one, byte for byte. A crash leaves nothing to reconcile.
- **One file a block,** holding the bytes that readers are sent.
- **Catching up is reading.** A node that is behind follows its peers with the same client as a verifier, and hands
  each block to `IngestVerifiedBlock`. That works at any time, so a paused node needs no restart.
- **One schedule, on the validators' median clock.** The prototype compared it with the local clock. We compare it with the
  commit's own timestamps, so a node's clock does not matter.
- **A proposer that is not heard is not waited for.**

## Figures

`go test ./internal/node/validator -run XXX -bench Ledger -benchtime 14x`, with the real state machine, on the same kind of machine
shared with other work (load average 12 to 50). One run each. Spread is from the first reader to have checked a block to the last.

| validators | MB a block | readers | mean interval | longest | cores a node | written per byte | spread |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 7 | 4.5 | 3 | 2.00 s | 2.25 s | 0.13 | 2.0 | 0.07 s |
| 7, with no late relay | 4.05 | 3 | 1.99 s | 2.15 s | 0.17 | 5.8 | 0.05 s |
| 7, two dead | 4.2 | 3 | 2.01 s | 2.76 s | 0.13 | 2.2 | 0.08 s |
| 7, two dead and waited for | 4.5 | 3 | 1.99 s | 3.21 s | 0.13 | | 0.07 s |
| 7 | 4.5 | 50 | 1.99 s | 2.16 s | 0.16 | 2.0 | 0.21 s |
| 7 | 24 | 3 | 1.99 s | 2.15 s | 0.29 | 2.0 | 0.09 s |
| 7, one dead | 24 | 3 | 2.00 s | 2.30 s | 0.29 | 2.0 | 0.14 s |
| 7 | 24 | 50 | 1.98 s | 2.39 s | 0.36 | 2.0 | 0.42 s |
| 5 on 2 cores, 100 ms blocks, 150 of them | 0.02 | 3 | 102 ms | 157 ms | 0.17 | 4.2 | 0.02 s |

The two variants are one-line changes in `pace.go`: `relay: 0`, and ignoring `proposerHeard`.
All rows predate the last fix below, which acts only when a block is late.

## What broke

- Our cap on an encoded block left 64 KiB for the header and commit. CometBFT reserves kilobytes for each validator's
  signature, so with many validators a full block would have panicked its proposer. The test for fault C3 found it, at 100 validators.
- A node that ingests block 1 announces a commit for height 0, and its peers hang up. We mend the message on receipt.
- Under the race detector on an overloaded machine, seven validators made no block for 90 s. Our reading: a block missed
  its timeout, everyone relayed it, and the next round added another as large, while timeouts grow only linearly.
  Throttled links show the same halt. Now rounds beyond those that dead proposers explain offer a quarter as much data each,
  and a node does not relay while parts are still arriving. Each height starts again at full size; remembering the size would waste fewer rounds.
