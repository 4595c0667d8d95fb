# SQ860: an abandoned log is searched entry by entry

Status: fixed

**How it shows.** In `fence-of-five` [on 185eb63](../promise-checks/185eb63.md), a sequencer came back on a backup whose last 1,148 entries were of an abandoned log.
It took about 60 s to find where the two logs part, against NODE-1's 45 s, on a machine with seven times more work than cores. The other four served meanwhile, and nothing was lost.

**The cause.** Raft's leader goes back one entry for each refusal. A node that has just started knows of no commit past its snapshot, so `checkLeader` sees only a tail, and does not disown it.
A tail can have 4,096 entries or more. By that count alone, a round trip of 30 ms makes it two minutes. The search is the same in 324df42.

**Fix.** The follower's refusal names an entry twice as far from its end, but none before its last commit, so `checkLeader` still meets a rival first. 200 entries take 8 round trips, where they took 200.
The leader passes the fork by less than the tail's length.

**Not taken.** Naming the start of the follower's last term. After a restart it knows of no commit, so a plain failover would go back to its snapshot.

**Tests.** `replication.TestALeaderFindsWhereAnAbandonedLogPartsInAFewRoundTrips` failed before. `TestALeaderPassesAForkByLessThanItsTail` and `TestALeaderThatGoesBackInStridesMeetsACommittedRival` bound the stride.

Second reading: nothing found, by reading only. A leader that passes the fork can get a success while the abandoned tail is still there, and Raft would commit that tail.
The transport already caps the commit at what a request matches, and this fix now rests on that.
