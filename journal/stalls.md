# When a write never returns

## The problem

Nodes handled writes that fail. A write to a full pipe or a frozen file system does not fail, it waits. A stalled log collector so stopped every challenger, and a false root became final.
A frozen leader stopped the exchange while `status` said healthy.

## The log

| option | verdict |
| --- | --- |
| exit when the log blocks | Its supervisor would start it on the same pipe. Its last line would hang too. |
| make the descriptor non-blocking | The flag is shared with whoever else holds the pipe, and a line can be torn. |
| **a queue that drops whole lines** | Chosen. It is in front of both streams, since a node's last words go to standard output with `--json`. |

Short commands still wait for their reader: they have no deadline, and their output is their result.

## Seeing a frozen disk

Timing each real write misses an idle node, and puts a wrapper on every hot path. A probe file would show up in backups and copies.
So each node changes the date of its data folder and syncs it, once a second. The first waits on a frozen file system, and the second on a hung device. Neither makes a file.

A node that has stopped cannot tell `status` why. One that stops for want of disk or files would be started again every 2 s, so it keeps its client port for 4 s and answers with the cause.

## A challenger on a frozen disk

We first thought that naming the fault was enough, since there are two challengers. The checker froze both, as one snapshot tool would, and both lost on the clock.

| option | verdict |
| --- | --- |
| exit | A thread in a frozen write cannot be killed. The process stays, with its ports open, and plays no more. |
| start a second node in memory | It must replay a window inside its clock. |
| **read unwritten journals from memory** | Chosen. They were in memory already, in the queue for the disk. |

The goroutine that answers moves also wrote surveys and deleted old batches. Those now join the same queue, which grew from 16 entries to 1 GiB.

**What went wrong.** The first form lent the queued part itself to its reader. A reader takes a part's journals away, to save a copy, so an empty journal was then written.
Both challengers won their duel, and 40 s later found a wrong root at the batch before, and rebuilt. Our test had disputed the first batch, so its probe crossed nothing. The checker found it under load.
A reader now gets a copy, and the test disputes the second batch and waits for the final state.

**Limit.** Replay stops once the queue is full. Duels over batches that it has replayed go on, and its alerts count down the window as for any lag.
