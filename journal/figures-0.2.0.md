# What release 0.2.0 measured

These stood in its manual. Its fastest runs had caps of 2,300,000 signatures, 12,500,000 gas and 112 MiB, at which an 8-core verifier fails the drill. [Final runs](final-runs.md) lists every run.

## What each role uses

These are means over [release 0.2.0's runs on separate machines](../docs/evaluators/performance.md#release-020), which had
[raised caps](../docs/operators/sizing.md#above-the-default-caps), read from each machine's counters every 2 s. Memory is the peak. The processors are AMD Zen 5 with
AVX-512 IFMA; others spend more on signatures. [The journal](light-load.md) has the cores at 40,000 a second.

| role | a second | cores | memory, GB | in, Mbit/s | out, Mbit/s |
| --- | --- | --- | --- | --- | --- |
| ledger | 400,000 | 0.3 | 0.8 | 140 | 120 |
| | 1,000,000 | 0.6 | 0.6 | 350 | 300 to 370 |
| sequencer, with no gateways | 400,000 | 1.2 to 2.8 | 2.7 | 140 to 430 | 430 to 780 |
| leading sequencer | 1,000,000 | 4.4 to 4.8 | 2.9 | 1,240 | 1,500 |
| other sequencer | 1,000,000 | 3.0 to 3.6 | 2.7 | 390 | 680 to 1,300 |
| one of four gateways | 1,000,000 | 1.9 | 0.6 | 190 | 350 |
| verifier | 400,000 | 2.7 to 3.4 | 5.0 | 140 | |
| | 1,000,000 | 4.5 to 6.9 | 5.5 | 350 | |

A verifier also sends what its clients read. One feed of all outcomes with their ids is 41 bytes a transaction.

## The data path

Seven validators, three feeders and the readers shared one 8-core Zen 5 virtual machine and its disk, with 2 s blocks of 32 chunks:

```sh
go test ./internal/node/validator -run xx -bench References -benchtime 10x
```

| MB a block | mean time to decide | slowest chunk, from cut to posted | cores of a validator | its memory |
| --- | --- | --- | --- | --- |
| 2 | 0.058 s | 2.04 s | 0.12 | 76 MB |
| 38 | 0.069 s | 2.09 s | 0.18 | 420 MB |
| 85 | 0.079 s | 2.12 s | 0.34 | 770 MB |
| 100 | 0.087 s | 2.13 s | 0.35 | 720 MB |

No validator fetched a byte from a peer, and no block took a second round.
