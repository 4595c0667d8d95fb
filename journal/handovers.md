# Handovers: readers through restores and changes of validators

**The problem.** Every reader took the validators and the id that it signed from the genesis. So no validator could change, and a restore was invisible to readers:
a client went on reading another history, and the operator had to rename `data/` on each sequencer and verifier, in the right order. [The ledger's side](eras.md) gives each era a proof. This entry is about using it.

## Learning an era

| option | why not, or why |
| --- | --- |
| Each block and header carries its era's handover. | Every answer grows by a signed header and the votes, and a reader that is two eras behind still has to ask. |
| Readers take the set from the ledger's state. | A client has no state, and a follower fetches blocks ahead of the state that would name their signers. |
| Snapshots and checkpoints carry handovers, as first designed. | They are checked against a header from a ledger node anyway, and that node has the handovers. |
| **Ask the node whose signatures are unknown, or whose status names a newer era.** | Chosen. One request, the same for a client, a follower and a validator. |

Only a balance proof carries handovers, since it is checked with no network. It takes a new version only when it has any, so earlier releases still read the rest.

**Wrong guess:** that checking a block when it arrives is enough. A block is fetched up to eight ahead, and the final root is the best of several answers. So a retired set's signature could pass before another node's answer told of the retirement.
Both are now checked again when they are used. A follower also refuses a block whose signers its own state has replaced, which needs no handover at all.

**The pin** is a file beside the genesis, not a setting in `network.toml` as first designed. A node's home and an outside watcher have a genesis but no `network.toml`, and earlier releases refuse a setting that they do not know.
A bare id was the other option. Then a reader could check nothing until some node had served the path to it, and a restore may drop that very era.

## The signing id

A cancel must go out with only a sequencer in reach, and the TypeScript client checks no header. So a client takes the id on one node's word.
With 20 bytes of the act's hash, as first designed, that had two faults:

- A sequencer could name another chain's id, and replay the signed order there.
- Of two ids, a client could not tell a node that had missed a restore from one that told of a new one.

So the id starts with 4 bytes of the chain's, and then has the act's number. Neither check needs a proof.

| how a running client hears of a restore | why not, or why |
| --- | --- |
| Its next `Submit` is refused. | A reader never submits. Its reads wait until the new history passes its position, and then answer from that, as do its feeds. |
| It polls `GetChain`. | Some answers of the other history still get through. |
| **Every answer names the id in a header.** | Chosen. It is where the chain's id is checked already. |

A false header must not stop what goes past its sender. So the sequencers have a pin of their own, which starts from the verifiers' and never moves it. Ledger nodes send no header, since one liar could then stop every client: their id is one that more nodes agree on than may lie.

**Wrong guess:** that a client which reads only ledger balances needs no id. In the test it waited for ever for its old height. It now notes the id at its first read.

**Wrong guess:** that the first id which a client meets is the one to keep. A verifier that was cut off before the restore still answers, marked stale, so new commands would have failed whenever they asked it first.
The pin now moves to any later id until the client has taken a position or a sequence number.

A transaction's id could have stayed on the chain's id, and history would have needed no change. But "the SHA-256 of what was signed" is what outside programs implement. So each page of history after a restore holds its signing id, for 30 bytes in about 12 KB.

## Nodes

A sequencer or gateway has one signing id for its whole life, and starts a new life after a restore. Changing the id in place would have touched the gate, the log, the preview and the poster, each with work in flight.
The id is in the name of their peer protocols. So a sequencer that missed the restore cannot pass its log to the others, and a gateway's word on a signature counts only under the same id.

One component, `follow.Lookout`, saves the last header, shows it, and decides whether the data is lost.

- It compares signing ids at the highest block reached, not eras at the checkpoint. A verifier's history runs ahead of its checkpoint, so a checkpoint before the cut proves nothing.
- It takes a new id only by reaching a state under it. We first took it at once, if the cut was at or above the node's height. But a ledger that went back unnoticed can grow past a reader before the act, and that reader was then stuck on the wrong branch for good.
- It writes in the background, at most once a second, since a challenger must play on a frozen disk. A header that is a second old still proves any longer rollback.
- It shows the header at each start and whenever no block comes. Comparing heights first would miss a ledger that has grown past the header again.
- On a conflict the node waits. It used to exit, and then nobody showed the header to a validator that started later. Since it stays up, it must also refuse reads and receipts.
- The data moves into a folder inside `data/`, which may be a disk of its own, and whose lock must be kept. The lookout's file changes last, so a crash in the middle is finished at the next start.

**Tried on paper and dropped:** going back to the verifier's last final state, if that is before the cut. It may have become final only in the lost blocks. The verifier would then lack the journals of batches that are undecided again, and could not defend them.
So a verifier past the cut rebuilds from a snapshot or from block 1, while the ledger waits for a challenger.

The chain's id and a signing id have one Go type, so the compiler finds no place that signs with the wrong one. A search missed the brake, and a second search found it. `TestAVerifierBrakesAfterARestore` now covers it. A type of its own would be the lasting cure.

## Decrees

A validator votes with only its home, but must know the signing id and the set. A draft that simply stated them could show a voter "replace A with B" while the signed set dropped C.
So a draft carries the handovers, and the new set is worked out from the proven one. Nodes keep their names when another is removed, since a name is also a folder and a service on some machine.

## Measured

On one machine, with 100 ms blocks, 400 payments a second and 4 cores:

| test | result |
| --- | --- |
| all five validators replaced in turn, each stopped at once | 18,901 payments, each paid once; 4 of the 5 changes came in a duel, and every false root was removed; 59 s |
| the same with seven validators and 150 ms blocks, once | 57,626 payments, each paid once; all 7 changes came in a duel; 157 s |
| an act that loses nothing, then a restore, with sequencers, a gateway, a verifier and a watcher left running | all 1,801 payments across the first were posted; after the second every reader had the backup's balance, with no step by hand; 59 s |

Following the guide by hand on seven validators found that `status --node` never called a newcomer ok, so the first loop stopped. The same run replaced one, removed one, and restored a backup from before both. `pay`, `leave` and the old proof then worked.

**What is left.** A reader that starts from the genesis alone, and reaches a quorum of some retired set before any honest node, can be given a false history. With `handovers.bin` it knows that this history is not the present, but cannot tell whether it was the past: see [UP82](bugs/UP82-retired-keys-spoke-for-the-present.md).

## Second reading

On real processes, five validators became six, seven, six and five, and one was then replaced. These held:

- a newcomer that fell silent at once, and `kill -9` of every ledger node just after a decree;
- a newcomer on a ledger whose nodes had all pruned, admitted during a pause, and needed for the quorum from the next block;
- two decrees that were voted before a change and sent after it: both were reported as lapsed;
- a challenger that listed only a retired node: it read blocks, never called itself ready, and logged that no node took its transactions.

It found [UP80](bugs/UP80-a-lost-key-stopped-configure.md), [UP81](bugs/UP81-removing-a-node-broke-earlier-clients.md) and [UP82](bugs/UP82-retired-keys-spoke-for-the-present.md).
Commands of a1dfb71 gave no wrong answer after a change. Those that send to the ledger did send, and then exited with 4, since they could check no block.
