# Eras: restores and changes of validators

**The problem.** The validators were fixed at genesis, and a restore left no trace in the chain. So one lost key could halt the ledger for good, and all that was signed in lost blocks counted again.
On real nodes, a stranger opened a lost account's number and collected 900 USD that was meant for it, in 2 runs of 2.

## One handover for both

A reader with no blocks must be able to check who signs at each height. There are two ways into an era, a decree and a restart, and we wanted one proof.

| option | why not, or why |
| --- | --- |
| A decree's handover is the old set's header, with a proof of the next set in the state. An act's is its votes and first block. | Two formats in every client. A header covers the block before, so the era would start a block late, and the state would need a leaf for it. |
| The old set's votes alone. | One faulty member can complete a draft that the others gave up, and roll readers back. |
| The decree states the era's first block. | Votes take a day to gather, so a stolen key would stay in until a height that was guessed in advance. |
| **The old set's votes on an act, and the new era's first signed header.** | Chosen. A decree's votes are an act's votes. Honest members sign under the act's name only once it is in force, so the header shows both that it took effect and when. |

The header is known to be first because it names no block before it. The act's nonce is the hash of the decree, so its votes cannot be moved to another serial or last block.

**Wrong guesses,** each found while writing the list of eras:

- We first kept dropped eras in the list, to check later acts by. But a ledger can stop between a decree and the new era's first block, and then that era has no handover at all.
  So a handover carries a run of acts, of which only the last has a block, and the list holds only eras with blocks.
- We first looked up those acts by the height of the cut. A backup from blocks that an earlier restore had given up then passed as that restore's era. Now a drafter gives all known acts, and such a backup is refused.
- A restore that checks out from its cut could be signed by a set that has since retired. So a reader also wants a quorum of the newest set that it knows.

## The act's block

The act is alone in its block. Transactions are decoded in parallel and without a lock, so a block that changed the signing id halfway would need two passes.
Each decoded transaction notes its era, and the pool and the caches decode it again when that has changed. Clearing them was not enough: a request can be decoded before the block and reach the pool after it.

A restore rebuilds the inbox. A waiting deposit can open an account, and would take a lost number if it ran before the skip. Refunding all deposits was simpler, but a deposit in a kept block was promised its place.
Forced transactions are dropped, since under the new id they would only fail.

Only a restore voids the game. Paying every stake back, as a change of game did, made money from nothing when one had been forfeited. `TestMoneyIsConservedAcrossActs` counts the money after each of 3,000 random blocks, with a restore after each forfeit.

## Skipping numbers

[A skip by date](account-numbers.md) has since replaced the skip by room.

The lost blocks are unknown, so the skip is by room: no history can have passed the room for keys. That takes about 2.4 million of 250 million numbers at the defaults, which allows about 100 restores.
Skipping by the blocks that may be lost needs their count, which nobody can prove.

Two restores of one backup must skip to different numbers, so the second must know of the first. Deriving the skip from the clock would need no memory, but 100 slots cannot tell two moments of one day apart.
The act therefore carries the earlier ones. **If every copy of the first restore's handover is lost, its numbers come round** unless the operator states a larger skip.

Edition 1 has no way to skip, and its image is frozen.

| option | why not, or why |
| --- | --- |
| Fill the lost numbers with deposits to dead keys. | It needs 2 million deposits, and payments to those numbers would be lost where they had been stolen. |
| Have sequencers refuse to open accounts. | The operator is not trusted for money. |
| Switch to edition 2 at once. | Users would get no notice of new rules. |
| **Take no chunk and open no account until an upgrade, which the ledger schedules.** | Chosen. It costs at least two windows without trade, in which the inbox still carries cancels and withdrawals. |

## One frame after every stop

After a decree on caps, a taker traded against a quote whose cancel had been refused for a whole window. Only an upgrade queued the frame that lets cancels go first.
It is now queued whenever data can flow again. With 50 ms blocks on real nodes, the taker of that case got `reopening`, and the cancel ran, in 1 run of 1.

A frame at the back of a long inbox could be overtaken by chunks, so chunks now wait for it. A frame during a pause would add a batch, and a window, to the pause, so it waits.
The cost is 60 blocks without trades after even a short backlog.

## Terms as state

Amended terms were a copy of the genesis with the wrong id, and six places read the founding window. `Terms`, `Fees`, `Room`, `Catalog` and `Validators` are now asked of the state.
A verifier that has no state yet still takes its patience for a snapshot from the founding window.

The state and each era hold the chain's id as a value, but `Genesis.ID` still hashes the struct. Keeping the id in a parsed genesis would give a silently wrong one to whatever edits a copy, and writing it into the file would change what clients hash.
