# What becomes of chains with the first releases' rules

## The problem

A chain from before 0.2.0 could go on under the ranked game, whole chunks and edition 0, and leave each by a decree of its own. That made eight kinds of chain, all of which the nodes, the clients and the tests had to serve.
Three bugs could not be mended there, since old blocks fix the formats: [OP31](bugs/OP31-lost-backings-counted-after-a-restore.md), [DF10](bugs/DF10-window-behind-a-lost-parent.md) and [CL11](bugs/CL11-a-sequencer-tells-twins-both-paid.md).
The move itself took four decrees, one of them a dummy that never came into force, and money could buy a false root all the while.

## The options

| | stored data | old rules that still run | cost to the operator |
| --- | --- | --- | --- |
| keep the decrees | whole | all three | four decrees, and exposed until the last |
| found a new chain from a proof of the balances | history, orders, keys and references are lost | none | every user starts again |
| every node switches at a height of its own choice | whole | none | validators that stopped at different heights fork |
| **one act** | whole | edition 0's inbox, for three windows | stop the nodes, and one command |

An act already names a cut that a quorum has signed, so the move is a field of it. Validators refuse to sign any other block of such a chain, and serve its data.

## Choices inside the move

- **Undecided backings are void, and stakes are paid back.** A ranked stake has any size and no chain, so it cannot be carried into the open game. The old batches are decided anew, under their own image.
- **Nobody can back a root for two windows.** An outside watcher of the old release stops at the act. Without the notice, the operator and the validators could make a false root final before it was back.
- **The payments are in the act.** The bond of the open game follows the money in use, and is far above a ranked stake. A stopped ledger runs no send, and a ledger that began with no funded verifier would be open to any liar.
- **Sequencers accept nothing in the notice,** but post what they had accepted. No floor is safe under edition 0, so the ledger takes eight blocks' weight of chunks there, and no more.
- **The books move by an ordinary upgrade,** after the old batches are final. So the act needs no knowledge of the exchange's state.
- **A challenger plays no ranked duel.** If it is installed before the validators have stopped, it says so in `unstaked`.

## What went wrong on the way

- A verifier answers nothing until enough validators vouch for the tip, and one that does not vote vouched for none. Then the first that did made the verifier wait for a next block, which never comes. The archives showed both.
- The first archive of a1dfb71 had a false root final. Its writer took the liar to be the side that moves second, as in ranked duels, and killed the verifier in the verifier's own turn.
- `withdraw --wait` gave up in the notice, and `leave` offered a bond, since nobody was backing the roots. Both now know the block from which anybody may.

## What is left of the old rules

The ranked game replays behind the interface `rules` of package `game`. Before its player was deleted, 183 of its simulated games were saved with their hashes, and a test replays them.
Edition 0 still executes, for old batches and for forced transactions in the notice.

## Measured

At 100 ms a block and a window of 300, the archives of 0.1.0 and b792e2f each took under two minutes from the act to their first transfer under edition 1. At the default 2 s that is three windows, or half an hour, in which no withdrawal becomes final.

## Second reading

Two chains were founded by b792e2f, and taken part of the way by a1dfb71. On real processes, with a window of 115:

| the chain | result |
| --- | --- |
| on edition 1, ranked, with a reserve and a pending dummy decree | It traded again within 20 blocks of the act. Both open withdrawals were paid, and a paid reference stayed paid. |
| stopped in the pause of its upgrade from edition 0 | The books moved with their order, and the open withdrawal was paid. |
| the same, restored from a backup of before the move, and restored again in the notice | It went through edition 1 to 2 unaided, with the right balances. A new account's number was past all three restores. |

Each act was refused until the treasury funded the verifier.
