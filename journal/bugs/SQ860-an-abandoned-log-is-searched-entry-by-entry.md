# SQ860: an abandoned log is searched entry by entry

Status: open

**How it shows.** In `fence-of-five` [on 185eb63](../promise-checks/185eb63.md), a sequencer came back on a backup whose last 1,148 entries were of an abandoned log.
It took about 60 s to find where the two logs part, against NODE-1's 45 s, on a machine with seven times more work than cores. The other four served meanwhile, and nothing was lost.

**The cause.** Raft's leader goes back one entry for each refusal. A node that has just started knows of no commit past its snapshot, so `checkLeader` sees only a tail, and does not disown it.
A tail can have 4,096 entries or more. By that count alone, a round trip of 30 ms makes it two minutes. The search is the same in 324df42.

**A fix that was not tried.** The follower could put the start of its last term in the refusal's `LastLog`. It must then be shown that `checkLeader` still meets a rival entry first,
and that a plain failover does not fall back on a snapshot.

**Test.** `replication.TestALeaderFindsWhereAnAbandonedLogPartsInAFewRoundTrips` is expected to fail. It counts 200 round trips for 200 entries.
