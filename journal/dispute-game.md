# Building the game, and trying to break it

A first model of ranks, clocks and slots, with no hashes or money, had won 3,000 random attacks using at most 77 of its 130 blocks.
The real game had to do the same with money, a pool, a state hash in every block, and 20,000 stakes at a few blocks a second.

## Changes to the first plan

Each came from asking what a faulty proposer could do with transactions that others had signed. None was found by a failing run.

- **A repeated entry does not void a backing.** The first plan refused a transaction unless all its entries were valid. A verifier sends
  {5}, finishes a batch, and sends {5, 6}. A proposer that lands the first would void the second in every pool. Exact repeats are now
  passed over, and a pool swaps a stake's transaction only for one with more new entries.
- **A forfeited stake is remembered until its last batch is decided.** Game transactions have no sequence number, so if it were forgotten at
  once, anyone could replay its backing and lock the owner's money again. For the same reason a release names the ledger's number for the
  stake, which is never used twice, and not the owner's tag.
- **A charter ranks one waiting stake.** Otherwise one chartered key could fill all 64 backing slots with stakes that only might be chartered.
- **A pool runs one malformed proof a block for each stake.** Moves are free, and a proof can cost far more to check than a signature.

## A cheap block

- **The hash.** Hashing a stake with its backings would redo 20,000 of them at each decision. A chain over the transactions would cost nothing,
  but could not vouch for a snapshot. Backings are only ever appended to a batch or dropped a whole fork at a time, so each batch is a hash chain,
  stakes are hashed in pages of 64, and each duel keeps its digest. A test changes every byte of a saved state and sees the hash change.
- **The pairing.** Comparing the top 512 stakes two by two over 64 batches is 8 million comparisons. Bit sets of who backs each fork and each root
  make it 260,000 word operations. The slow way lives on in the simulator, as the reference.

`go test ./internal/core/dispute/game -run xx -bench Block` applies 200 backings, ends the block and hashes it, with 20,000 stakes in play and 2,464 duels.
It took 2.5 ms on a busy 32-core EPYC virtual machine.

## Trusting the checker

A simulator that passes at the first try, as this one did, proves little. We did not want switches in the rules, so the test compiles the
simulator 30 times with `go test -overlay`, each time with one line of production code changed. It catches all 30, the slowest at seed 427.
Three changes to who duels and the charter's rank are caught by the reference pairing before they can do harm, which shows only that the code follows the page.

Random seeds mostly use small games whose clock is exactly what the argument calls for, since there an error of one block shows and a run takes
milliseconds. The exhaustive search uses no slack either. It covers 2 million positions, with up to three liars, eight steps and a faulty block, though not all at once.

The real strategy fared worse than the model: 102 of 130 blocks against 91, under an ambush with two censors. The argument allows 120.

## Liars

A false root with noise behind it tests the game, but not that a theft is caught at its cause. So a lie about money is carried out twice:
natively, on a copy of the state, and in the machine as extra writes at one step. The liar stops if the two roots differ, and its test
checks that the ledger runs exactly that step. The comparison caught our own first bug, a patch that left out half of its cells.
