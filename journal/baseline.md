# The baseline

Later speed is measured against commit `f871f25d82c524b9be12bde7dbdbd9bb05cbef57`, tagged `baseline`.
It is the first at which the whole story ran on a real cluster: the demo, each kind of lie, bad input, and
killing any node or all of them. It checks signatures with `curve25519-voi`, and has had no tuning as a whole.

## First figures

One run each, on a 32-core Zen 5 machine that was shared with builds and other clusters (load average 50 to 177).
The waits are mostly those of a starved machine. `docs/evaluators/performance.md` has the same commit timed on a quiet one.

| command | result |
| --- | --- |
| `demo` | 34 s; 45 s on 2 cores (both a few commits earlier) |
| `bench cluster --accounts 3000000 --rate 40000 --duration 2m` | 39,996 operations a second, 99.86% `ok`; none refused or unaccounted, no violation |
| | p99 874 ms to `accepted` and 3,036 ms to `posted`; blocks 2,002 ms apart; verifiers at most 1 block behind |
| | 42.5 posted bytes a transaction; largest node 3,241 MB |
| `bench replay --txs 2400000 --mix transfers`, 8 cores | 366,000 a second, 14.5 µs of CPU each |
| the same, `--mix exchange` | 318,000 a second, 15.1 µs each |

## What the first whole runs found

- The parts were written side by side against agreed wire formats, and the demo passed on its first run.
- A liar funded just before it started chose its batch while still catching up, and saw no funds.
  It now waits for the ledger's tip.
- The first cap on a block's work, 2^22 units, let a hostile operator make a 2 s block take 3 s to replay.
  It was halved before this commit.
