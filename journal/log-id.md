# When the sequencers' log takes a new id

A posted mark says that every ticket up to a number is in a block. Back up all three sequencers, stop the ledger, have a
transfer accepted as ticket 53, and restore the backups: the next transfer is ticket 53 too, under the same `log_id`, and its mark tells the first client
that its transfer is posted. The manual knew, and said to wipe the disks instead. Two restored disks beside a node that was cut off do the same.

No disk can show that it went back, and the ledger was stopped, so it cannot either. Clients that follow the manual compare
`log_id` and a ticket, and nothing else. So the id must change whenever tickets may be given again.

| option | why not |
| --- | --- |
| Skip tickets after a restart | A mark is a bound, so a higher one still covers the lost ticket. |
| Put a hash of the transaction in marks | Old clients would not check it, and a mark would no longer be one number. |
| A new id for every leader | Right, and a few lines. But every election would make all clients send up to four blocks again, at the worst moment. |
| Ask the peers at each takeover whether they have restarted | It adds a round trip to every election, and a peer that restarted beside two that stayed up is harmless. |
| **Count the votes of nodes that are sure** | Chosen. |

A node is *sure* if the peers from whom it learned its past were sure and caught up, or if it started on a pledge that it made while sure. That is the rule of
Viewstamped Replication that only nodes in normal status may answer a recovery. A sure node votes at least as strictly as if it had forgotten nothing, so Raft's own argument
shows that a leader whom a sure majority elected has every committed entry. It keeps the id. Any other leader changes it in its first entry, and
whoever applies an entry of a later term than it started in is sure again.

Two details were not obvious:

- A leader that was paused could sleep through a whole term at its two peers, and through their restores, and wake with its session intact. So a node that is
  not sure starts one term above all that it has heard, which forces an election.
- The change is written as an adoption of the log's own head, which the last release can apply during a rolling upgrade. A new record type would have stopped it.

A fault run later found one id too many. A node that started just after its peers began in the very term in which they then elected a leader, and "a later term"
left it unsure until the next election, which then changed the id. That term is already above all that it has heard, so it now counts. A test of that start failed 6 times in 10 before.

The cost: the id also changes when two or three nodes restart together on good disks, and clients then send again what is unposted. The audit used to
hold that the id never changes. It now judges tickets as one series across ids, and `chaos` allows one new id for each round that kills every sequencer.

## The pledge as a state machine

The pledge's decisions moved into a package with no clock or socket, and a breadth-first search runs it through every order of crashes, lost and late messages and ledger
epochs, with two dealings and two epochs. It found no flaw. Seven weakened rules each give a counterexample of 12 to 17 steps.
The first model kept each report and each stale message in flight, and did not finish in 100 s. Hearing a report as it is made, and delivering a stale message just behind
the visit that overtakes it, brought that to about 10 s.

## What hashicorp/raft gets wrong

All four are mended in `replication`, before a request reaches the library, or in its stores.

| fault | cure |
| --- | --- |
| It reads a snapshot in its main loop, so a sender that falls silent stops the node from voting. | Read it whole first. A sender also gives up after 3 s of silence. |
| It drops the whole log for any snapshot, even a late one. | Answer that one without it. |
| A follower commits up to its own last entry, past what the request matched. | Lower the request's commit index. |
| Its store does not sync the folder that holds a snapshot. | One checksummed file, replaced whole. |
