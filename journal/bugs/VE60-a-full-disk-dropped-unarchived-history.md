# VE60: a full disk dropped history that the archive lacked

Status: fixed

**How it showed.** By reading. With its archive down or full, history grew until it met replay's reserve, and then dropped its oldest segments to take new ones. With every ledger node pruned, those were the last copy.

**Cause.** One threshold did two jobs. It kept a challenger alive, and it also made room for history's own growth.

| option | why not |
| --- | --- |
| stop the node, as a ledger node does | a challenger loses its duels, and a watcher its alarm |
| make replay wait | the same, a little later |
| never drop | earlier releases filled the disk with history, on the promise that a dispute could take it back |
| always keep a long dispute's disk free | a challenger on a smaller disk would record nothing after its first 4 GiB |
| **leave out the newest blocks, which the ledger is surest to have** | |

**Fix.** History stops recording at one and a half reserves, and refills the gap once there is room. A cramped disk sends the archive whatever is sealed. A node with no key drops nothing.
A challenger whose reserve is taken by something else drops what the ledger can make again. If the ledger is pruned, its history stops before it takes a dispute's room.

**Tests.** `history.TestAFullDiskCostsNoBlockThatTheArchiveLacks` fails with the old condition. `reads.TestOnlyWhatTheLedgerCanMakeAgainIsGivenUp` has the policy.

**Cost.** While it is stopped, the node refuses feeds and lists, which it used to serve from its last blocks. [VE61](VE61-kept-history-was-not-served.md) gave back the older ones.

## A duel still dropped a last copy

The first fix let a challenger in a duel drop what only it had, since the other choice seemed to be a false root. But anyone can start a duel, and the drop began with the whole reserve still free.
With three of four ledger nodes pruned, its archive down and half a reserve taken by others, a challenger kept three of its sealed segments and deleted the rest. It needed none of that room to win.

| option | why not |
| --- | --- |
| never drop, and no more | the duel loses room that it used to have |
| drop only once a write has failed | still a last copy, and replay does not outlive a failed write |
| drop what another verifier says that it has | that one may lie, or be dropping it for the same duel |
| always hold a long dispute's disk | 70 GB at the default caps, and terabytes under a long window, mostly for nothing |
| **hold one byte of ballast for each byte that is a last copy** | |

**Fix.** Where the ledger is pruned, a challenger keeps a file as large as the history that waits for its archive, up to the reserve and a long dispute's disk. It shrinks that file when the reserve is taken.
So the duel gets the room that dropping history would have given it, and no last copy is ever dropped.

**Tests.** `verifier.TestADuelOnAFullDiskCostsNoLastCopy` failed before, on a disk that reports little room and refuses no write. `reads.TestBallastMatchesTheLastCopiesAndGivesWayToTheReserve` has the sizes.

**Cost.** On a pruned ledger, history that waits counts twice against the disk, so a full disk stops it sooner. A challenger asks the ledger nodes for their status every 15 blocks.
One whose disk is already full when its ledger is first pruned can get no ballast. It has only its reserve, and has raised `low_disk`. A file system that compresses or copies on write may not hold the room.

A second reader found that a ledger with `keep_blocks` counted as able to refill history until it first pruned. That is [VE62](VE62-history-was-dropped-before-the-first-pruning.md).
