# VE60: a full disk dropped history that the archive lacked

Status: fixed, within a stated limit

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

**Tests.** `history.TestAFullDiskCostsNoBlockThatTheArchiveLacks` fails with the old condition. `reads.TestOnlyAChallengerGivesUpHistoryAndALastCopyOnlyToADuel` has the policy.

**The limit.** A challenger in a dispute, whose reserve others have filled, still drops a last copy. The other choice is a false root.

**Cost.** While it is stopped, the node refuses feeds and lists, which it used to serve from its last blocks.
