# The ledger's state machine

Decisions in `internal/core/ledger` that the first plan left open, or that differ from it.

## Posted data is hashed once

A block holds up to 28 MiB, and every node needs three things from those bytes: a signature check, the chunk's hash,
and the frames' leaves. Done plainly that is SHA-512 for Ed25519 and SHA-256 twice, and a ledger node would do it at
each of pool, proposal and commit: nine passes.

A leaf is already a hash of 1 KiB page hashes, so that one machine step can load one page. So the chunk's hash is
defined over the same page hashes, and the signature covers that hash in place of the body. One pass gives all three.
The pool and the last proposal keep the decoded form, found by signature and confirmed by comparing bytes. A test
changes each byte of a pooled chunk and offers it as a proposal, since a cache keyed by signature alone would pass it.

`BenchmarkFullBlock`, Validate and Apply of 56 chunks of 512 KB, on a busy 32-core EPYC, 10 blocks each:

| the node has | a block |
| --- | --- |
| the chunks in its pool | 5.1 ms |
| not seen them | 6.6 ms |

The nine-pass form was not built or timed. With 32 cores the cache saves little wall time, as hashing is parallel.
What it saves is a pass of CPU, which matters with thirteen nodes on one machine.

## One plan builds and judges

Validators must judge a proposal without changing the state. The options were to clone the state for each proposal
(20,000 stakes), to let a failing transaction be a no-op with a result code, or to check against a small overlay.

No-ops were the first choice, until the game turned out to have a cheap overlay of its own (`game.Draft`). With an
overlay for everything, a valid block has no failed transactions, and readers need no result codes. The builder offers
transactions to the same plan, so it cannot build what a validator would reject. The price is that the overlay counts
no income: money received in a block is spendable from the next.

## The inbox's deadline

"Placed within 30 blocks" and "a block's caps include the inbox" conflict unless intake is bounded. A count of items is
not enough: a forced transaction is charged 4,096 units of work, so 512 of them are a whole block. Intake is bounded
in items, work and bytes.

The marker was the harder part. If a marker must place all that it names, then after an outage it names 30 blocks'
worth and its chunk fits no block; and the chunk's bytes are fixed in the Raft log. Reserving the inbox's largest share
in every block would fix that, and waste a quarter of the work cap. So a block reserves what the front of the inbox
really needs, up to twice the intake, whether or not a marker asks for it. A marker is a wish that the ledger
remembers. With a share of one intake, a backlog would never shrink under a sustained flood.

Still open: fees are flat, so a flood of paying transactions delays entry to the inbox. A fee that senders can raise
would cure that.

## The cap on work

The first cap was 2^22 units a block, from the cost of ordinary traffic. `BenchmarkColdBook` in `internal/core/exchange`, the
slowest sustained work found (3.2 million cold orders), then ran at 0.65 to 0.75 µs a unit on a busy machine. That is
3 s of execution for each 2 s block, so a hostile operator could have outrun its watchers. The cap is now 2^21, about
1.5 s. The cost: the exchange mix uses about 4.9 units an operation, so with the sequencer's margin the ledger takes at
most about 195,000 of those a second. Raise it only with a faster worst case.

## Chunks and payouts are free

The first plan has every transaction outside the game pay a fee. Only the operator can post a chunk, so a fee deters
nobody, and an operator out of funds would strand transactions that were promised as accepted. A sequence number would
also make three sequencers contend for it. A payout is valid only if it moves the cursor, and each withdrawal has paid
a fee; and a verifier that has staked all its money must still be able to send one.

## A bad withdrawal is void

Under a wrong final root, a cell can ask for more than escrow holds. Refusing it would stop the cursor for ever, with
every later withdrawal behind it. It is skipped and reported instead. An empty cell is different, since it is also what
the end of the outbox looks like: a run may contain one but not end with one.

## The inbox closes before an upgrade

The pause lasts until earlier batches are final, which has no fixed length, and would break the 30-block deadline. So
the inbox refuses items that would fall due in it. The notice of two windows leaves 570 blocks to force an exit.

## What the tests found

Changing each byte of a saved state showed four bytes that its hash did not cover: a 32-bit count written in 64 bits.
It was harmless, but a stranger's snapshot is trusted on that hash alone.

## Ledger accounts have a price

A payout to a new address adds an account to every node's memory and checkpoint, for good. The withdrawal's fee went to account 0, so
the operator paid nothing, and could add an outbox of them, a million, in each window.

| option | verdict |
| --- | --- |
| Cap the accounts | A payout past the cap must be void, or block all later ones. Either loses honest money. |
| Limit new accounts in a block | Slows the growth, and lets the operator's dust hold up every exit. |
| Charge the payout's signer | Drains the honest challengers, who send the payouts. |
| A least amount for each asset | Strands small balances, and needs a price for every asset. |
| Burn the withdrawal's fee in the exchange | Chosen. A million accounts cost 100,000 dollars at the default fees, whoever adds them. |
