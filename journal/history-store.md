# History: an append-only log, not a key-value store

## The problem

Any transaction must be found by id or by key and sequence number, and any account's statement must be listed. That is
about five keys for each transfer, at 200,000 transfers a second, on a machine whose real job is replay and duels.
History also has to be dropped as fast as it is written, for ever.

## Options

Both ran at the same time on a shared 32-core machine (load about 40), with 3 million skewed accounts and blocks of 80,000.

| way | transfers a second | CPU each | bytes each | command |
| --- | --- | --- | --- | --- |
| Pebble: five keys each, a batch a block, no log, no sync, 256 MiB memtable | 62,000 | 21 µs | 378 written | `go run journal/history-in-pebble/main.go` |
| segments with sorted indexes, synced every 15 blocks | 1,890,000 | one writer, 0.5 µs of wall time | 85, written once | `go test ./internal/node/verifier/history -bench History` |

Each run was 4.8 million transfers, which flatters Pebble: its compactions had hardly begun. It was given one writer and
little tuning, and ingesting sorted files would do better. But that is the second design with a compactor added. The exchange
mix gave 2,160,000 a second and 71 bytes, since orders and cancels change no balance.

The price is in reads. A lookup reads 4 KiB from each segment, about 170 of them at the default budget, and decodes a whole
page. Finding a transaction by number and then by id took 155 to 260 µs among five segments. The compact feed reads 6 million a second.

Not built:

- **Keep only offsets into the ledger's blocks.** Outcomes and fills are not in them, and the ledger may prune.
- **Store ids.** They would add 32 bytes to 55. Hashing a page's bodies again costs less than reading them would.

## Choices that mattered

- **A term for each (account, asset), not each account.** A page of a statement needs opening and closing balances of assets
  that it has no line for. With this term, each is one lookup: what the next line started from, or else today's balance. So
  those balances never come from adding up the lines, and a test that they do add up means something.
- **Numbers follow the ledger's count,** declared signatures, even for a frame that is skipped. The count is then in the
  ledger's hashed state, and a node that starts from a snapshot gives the same numbers as any other.
- **A feed is a number.** It reads the same pages as everyone else, so a slow reader holds no queue, and catching up and
  following are one path.
- **The index is computed from the stored page,** also when writing. That decodes what was just encoded, and in return a
  restart rebuilds the open segment's index with the very same code.
