# Edition 1: a clock for the rules, and five smaller changes

[References](references.md) have their own entry.

## Telling the rules the height

An order that timed out could land after its owner's forced cancel-all. A last block ends that, and needs the height inside the one-step game.

| option | cost |
| --- | --- |
| a clock frame from the ledger, first in each block | a cell that changes with every block, which a sequencer cannot foresee; a frame and a transaction number in each block |
| the operator declares the height | the ledger must check it, so a chunk could be valid in one block only |
| **the height in each frame's tag, and so in its leaf** | 8 bytes in a step's proof |

With the tag there is no clock in the state. A flag says whether a tag has a height, and under edition 0 none has. The guest gets it in six
bytes that were padding. So the old leaves, proofs and RAM are the same bit for bit: the digest of the first release's duels still holds.

The sequencer previews with the height after the last that it has seen. That is never too high, so it never declares no work for a transaction that then runs.

Expiry is an outcome of each operation, and not a new state of the transaction. Every client and feed already reads outcomes, and treats one
that it does not know as a failure.

Ninety days' blocks depend on the block time, which edition 0's state lacks. The upgrade's frame carries it. One result is that a new chain's
opening root depends on `block_millis`. A test that changed it after working out the root found that.

## One account for a key

Naming the true account in the outcome was the least that would do, but it leaves a carrier's money in two accounts. The references' tree
made an index of opening keys cheap: one cell for each new account, within `room.new_keys`. Only a key that opened an account counts, since
anybody can add a stranger's key to their own. A revoked one does not, since its holder could not spend the money. Genesis accounts are left out: an
upgrade could not index three million in one frame, and they cannot race.

## Withdrawals

The address is now checked, which decompresses a point. A refused withdrawal is free, so its work went from 2 to 16, like a key's. Both are [now 32](floor.md).

A carrier with credits and no USD could not leave. The fee is there because a payout can add an entry to the ledger for good, so waiving it for
every empty account would let one account make entries without end. Taking it in kind needs a price. It is waived once for each account and asset,
for the whole balance. That bounds the free entries by accounts times assets, and accounts are priced and capped.

## Cancels first after an upgrade

The sequencer could hold orders back, but a forced order would pass it, and nobody could prove that it had not. Cancelling every order does not
fit in a frame. So the rules refuse to trade for twice the inbox's deadline, in which a cancel gets through with no sequencer at all. The ledger
writes that height into the upgrade's frame.

## Cancels behind a sweep

Running cancels first would change the meaning of "place, then cancel". So their work is set aside. The catch is that a frame which declares the
work that it was seen to use must get the same outcomes, so only work that is sure to be spent may be set aside from the frame's. A cancel-all's
orders are not known in advance. For them, sweeps stop at half of the transaction's fixed 4,096, which does not depend on what the frame declared.

## A bound on a trading key: not built

A cap on turnover stops a market maker in its normal work, and is no cap on loss. A band around the last price can be walked by the thief, in a thin
book. Price limits from the owner, for each market, are sound, but need a new operation in every client and someone to keep them current. An
account of its own is a sound bound today, so the docs say that, and no longer suggest that the key is safe.

## The check that nearly checked nothing

The first three-way test, of native rules, guest and the audit's model, passed while the model gave up as early as frame 2. It cannot follow a
cancel-all that runs out of work. The test now gives those frames their work, and fails if the model is lost. It also found that the model took
frames that declare over 8,192 units.

Spoiling the model on purpose, in six ways, showed that random traffic never came to a waived fee or a revoked opening key. Those have a script of their own.

## Left open

A decree can name the retired image again. References would then be ignored, and a frame with one that was accepted before the pause would be skipped whole.
