# A second reading of references, the brake and the open game

Three pieces that guard the money were built in one day. This is an attempt to break them, by a reader who wrote none of them.
The adversary has any amount of money, the operator's key, and two of seven validators. The method was to read each argument against its code,
and to write a test for each doubt. Times are from a busy 32-core machine unless another is named.

Each argument held where it had been made. What broke lay just outside: at the switch between two games, in a cache that outlived
the rules that filled it, and in the queue that a move passes through before it reaches a pool.

## What broke

### 1. A false root after the move by decree

At the switch every stake was retired, and its owner had to release it. In the ranked game the honest strategy locks all its funds, so it then had no bond.
A5 assumes one. And releases are the last thing that R11 puts in a block, behind any number of backings.

The attack ran on the production ledger, pool and strategy, with the default game and every proposer honest. The operator has a batch sealed in the block after the switch, and fills that
block with small chunks. From then on 6,000 stakes on one false chain fill every slot. **The release never landed, and the false root was final after 758 blocks.**
A first try with 4,500 stakes in a fixed order let the verifier in after 481. The manual did say to send each verifier a second bond, but `status` counted the old stake as enough.

| option | verdict |
| --- | --- |
| Keep some slots for releases | The ranked game allows any number of cheap stakes, and their releases would fill those. |
| Let a backing take over a retired stake | A second way to lock a bond, for use once. |
| **The switch pays every stake back** | Nothing is left to queue. The same attack now has the honest root live after 2 blocks. |

The switch forgives debts and fines too. Otherwise a verifier with exactly one bond, which an operator had made to brake, would come out with less than one.

### 2. A block that validators sign and followers refuse

A node does not decode again a transaction that is in its pool. The limit on a chunk was checked only in decoding, and an amendment can halve it. So a heavy chunk that waited through the pause
was valid to every validator that held it, and invalid to everyone else. Every verifier would have stopped at that block, with the ledger going on.
It needs a chain whose blocks carry whole chunks, and a decree that lowers the floor or the caps. The plan now checks the limit in force.

The other limits that decoding reads cannot be amended, or can only rise. The lanes enter a transaction's price, which only orders a pool.

### 3. A faulty validator could send a defender's moves to the back

A defender shows its pass to every validator, so a faulty one can show it to the others. Memory was shared by key and host for that very reason. But the allowance that puts moves ahead of strangers
was counted by key. In a test on a real node, forged moves under the faulty host's pass left all 45 true ones among the strangers, where 8,000 keys can make a request wait for minutes. That breaks A6.

| option | verdict |
| --- | --- |
| Count by key and host | A key may have eight hosts, so liars would get eight times the allowance: about 400,000 signatures a block, which four cores do not clear. |
| Prefer the node's own host | A node does not know the names by which it is dialled. |
| **Do not count moves; make them cheap** | A move that is not due, or whose duel has one waiting, is answered without a check of its signature. One passes for each duel. One failure costs a request its place. |

Other transactions keep their count of four, by key and host. Only the game's and payouts qualify now, since a decree or a reference costs up to eight checks.

### 4. The chunk store's lock, held for over a second

When the room is full, a chunk gets in only if a run of waiting chunks leads to it. The operator can upload 4,094 empty chunks that lead nowhere, and a faulty peer can report 8,192 that follow the last.
Each was a walk down the whole run, under the lock that consensus needs: **1.19 s for one look,** and each such peer causes another 125 ms later. A validator so treated loses its turns, and A2 fails.
The walk now remembers its answers until a chunk or a block arrives, and the same look takes 12 ms.

### 5. A peer that is just fast enough

A validator that lacks a block's chunks asks its favourite peer, and another after 500 ms. A faulty favourite could answer each just ahead of the second peer, and stay the favourite.
For 300 small chunks that was 25 s, which the author found and mended in the same minutes, by bounding fetches in bytes. A full block still took five waves, each of 500 ms and the transfer:
about 4.6 s on the thinnest link allowed, by arithmetic, against two block times. Now a favourite that is slow with one chunk is not asked first for the next.

### 6. The floor, for nothing

R12's limits are sized for windows of 300 blocks, and a crowd on true roots stretches them to 757 without losing anything. On the production ledger with the default caps,
offered 10.7 million units of work in each of 3,000 blocks:

| backers | blocks at the high caps | at the floor | stopped | mean work | burned |
| --- | --- | --- | --- | --- | --- |
| 1 | 3,000 | 0 | 0 | 10.7 million | 0 |
| 900, crowding every third block | 713 | 2,252 | 35 | 5.8 million | 0 |
| the same, with R12's last limit raised from 1,307 to 1,464 | 678 | 2,322 | 0 | 5.8 million | 0 |

So 900 idle bonds buy most of what the brake sells, and no decree can bar them. No root is at risk, and traffic under the floor is not touched.
The higher limit, which is now the rule, removes the stop. The slowdown stays, since removing it would double what a verifier must keep.

## What held

| attack | why it fails |
| --- | --- |
| Hide a reference in a bundle, so that a node saves the block without its bytes | A block has one packing, and the first slot that differs has another size. |
| Two summaries for one hash, so that dropping one removes the other's file | Only the summary that the bytes bear out ever has a file. |
| Let a receipt outlive its bytes, by timing or a restart | A store drops a chunk only once its own last receipt is no good for the next block. Blocks are saved before they are applied, so its height never falls. |
| Prune a chunk whose block is kept | Pruning goes by the last number that a removed block names, and numbers only rise. |
| Fill the store with rivals, so that removing them stalls a block | Bounded, though not free: 5,120 took 0.53 s on an 8-core Zen 5 virtual machine, which fits the pause. Uploading them took 3.5 s. |
| Take the stakers' turns with the operator's offers | Each standing has its own. |
| Keep a brake out with a longer one that then fails | The pool checks each again after every block, and a brake is first in its block, so it meets the state that it was checked against. |
| Keep seven high blocks waiting for ever, so that the lag grows with no brake | By arithmetic it worked: the lag settles at 21 / (1 − f/2) + 7 blocks if a floor block takes f seconds. The author had just mended it: one high block is enough at a lag of 30. |
| Lie about the caps or the brake to a verifier | With five answers, the third highest lies between two honest ones. With fewer, it brakes. |
| Shed a debt by losing to oneself | The reward is half of what is left after the debt. |
| Get a move ahead of an older one twice (step 2) | Moving, and being dealt again, both give a later turn. A proof that does not fit is passed over, and leaves at most 3 of the load unused. |
| Mark the honest stake as having sent a malformed proof | That takes its signature on the move that is due. |
| Cut a round short after the window has closed | Only a live backing or a change of room deals again, and the earliest contested batch always has the large room. |
| Make a block that passes the plan and fails when it is run | 8,000 random blocks of brakes, backings, proofs, releases, sends and decrees, in any order, from keys short of money, all ran. Money added up, and a restored follower agreed after each. |

`budget/waste.go` and `replication/lineage.go` were only read, and showed no fault. The first forgets an address within a minute, and charges only strangers.
In the second, each way of missing a fact leaves a node unsure, which is the safe side.

## Not tried

A lying validator inside consensus itself, such as one that signs twice; floods that fill a link; and a dispute at the high caps on real machines.
