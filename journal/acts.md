# Acts, and eras in the ledger node

[eras.md](eras.md) says what an act and a handover are. This entry is about the node that signs them and runs consensus under them.

**The problem.** A restore went on under the chain's old name, so [all that lost blocks held counted again](bugs/OP32-a-lost-decree-counts-again.md). The validators were fixed, so one lost key and two restarts halted the ledger for good.
The manual's ways out were renamings of folders, in an order that the operator had to get right.

## One engine for each era

CometBFT's own way of changing validators gives another order of turns than a restart would derive, in 624 of 630 cases of the study. So each era is a CometBFT chain with a fixed set and a first height, and the node swaps engines.

| what outlasts an engine | for | against |
| --- | --- | --- |
| nothing: the node restarts in its process | no new code | the client port closes, and all start in doubt, so they wait for every validator |
| the state and the client port; links are dialled anew | CometBFT keeps eras apart by itself, by the name in its greeting | everyone knows when a decree lands, and a crowd at the peer port at that moment keeps the links from coming back |
| the links too (built) | a stranger has nothing to aim at | 230 lines: messages need a tag, since peers change era at different moments, and after an act two eras can share heights |

The second was chosen at first, on paper, and dropped for that crowd. Era 0 sends no tag, so a cluster still upgrades node by node.
A running node that is in no doubt begins the next era in none: it has signed nothing there. So does one that holds the act which it signed and no record of votes in its era. That is what lets an act go on without an absent member.

Seven validators in one process on 2 s blocks, with no load, replaced one member, three times. The era's first block came 2,002 to 2,012 ms after the last, in round 0, where the other blocks took 1,976 to 2,020 ms.
At first a node said for 0.3 s that it had no quorum or no vote, and would have refused transactions then. It now counts the peers that it heard a moment ago, and none of 13,684 looks at its status showed a problem.

Three things in CometBFT were not as expected. Each now has a test in `comet`.

- It cannot ingest a chain's first block unless that is block 1: it reports a gap. An empty disk stuck at the cut for good. Such a block now goes in as votes and parts.
- It replays a chain's first height from a mark for height 0, not for the height before. With the wrong mark a restart would forget its lock.
- A first block's date is not voted on, so all must know it. It is the last block's plus one block time. The act's number was the other choice, but a drafter could put that a day ahead.

## The command

- **One run for each validator.** A decree's file goes round, and is then sent. An act has no ledger to be sent to, so the first signers would need a second visit. Instead each node serves the votes that it has, and gathers its peers'.
- **A signer needs no block.** The draft has the cut's signed header. The ledger's rules check the rest at the first block, so a false draft costs only another act.
- **A node that has signed keeps no link in the old era,** and takes none of its blocks past the cut. A returning validator with a later disk would otherwise lead the signers past it.
- **It refuses while the peers make blocks,** since one signature puts a validator out until the next act. With no file it signs nothing, which is how one node takes a backup.
- **A node with dropped blocks moves all aside and fetches anew.** Cutting them off in place would save the fetch, but needs a checkpoint from before the cut, and deletes what may be the only copy.
- **The handovers are also kept outside `data/`.** A second restore of one backup must skip past the first one's account numbers, and the backup knows nothing of that act.

### A block that is half decided

A signer that has precommitted past the cut cannot say that nothing is lost, and after any stop some may have. With one key of five gone, a single such signer would have forced a lossy act.

- Completing the commit in the command was ruled out by the design: only ordinary rounds may.
- Counting the signers without a lock proves that there is no commit, if they are 3 of 5. But readers can check only a quorum of votes.
- Built: `--finish` has nodes decide that one block by ordinary rounds, on the owner's word that the disk is sound, and then stop. An act that loses nothing rests on the same word.
- With every disk on one machine, `--all` needs none of that. A reader gets a block only from a node that has saved it, and none has.

## Rollbacks that nobody declared

- The design counts a header of era 0 only if it is of edition 2, since earlier releases restored under one name. A header does not show its edition, and a lost history may be longer than the kept one.
  It does show its date. So on a chain founded before edition 2, a node ignores headers from before it first ran this release, unless they are later than its own last block.
- "While its signers are members" could not mean all of them: the act that hides a rollback may have replaced one. A header counts while every quorum of its era has more present members than may lie.
- Nodes pass a header on, so a reader need reach only one.

## Faults found after the first tests passed

| fault | found by |
| --- | --- |
| A ledger on old images made one other block before a reader stopped it, and the act kept that block. The verifier's data was not past the cut, so it neither rebuilt nor followed. | the test on real processes |
| A challenger at a lost block of the act's own height passed for having replayed. That is just where [LE6](bugs/LE6-a-block-that-every-holder-has-lost.md) leaves one. The node now asks for its signing id too. A first try read that from the header on its answers, which a verifier leaves out until the ledger moves: both then waited for ever. | reading |
| A node that heard of a lost change of validators just as it decided the block of an act that loses nothing could not save that block, at any start. Its own chain now wins, and the other becomes evidence. | a test that failed on another machine |
| A second restore on new machines knew nothing of the first, skipped to the same number, and a stranger was paid a carrier's money. Verifiers now keep the furthest restore that they have seen. The command asks them, and so does the node before the second block. | a tester of the promises |
| With a block decided and then lost by all, `status` blamed a slow disk. | staging LE6 on real processes |

## Left

- A draft that is signed and then abandoned must be followed by another act.

Three more were left, and are now fixed: [OP60](account-numbers.md), [ER87](bugs/ER87-readers-were-stuck-behind-a-refused-act.md) and [UP85](bugs/UP85-a-challenger-listed-only-retired-nodes.md).
