# SQ767: two branches shared a Raft term, and a payment in no block was called posted

Status: fixed

**How it showed.** A model found it as a tester, on real processes. One sequencer's clock was an hour ahead at the first start. All three were later restored from backups, and then one was put back from a backup of the abandoned branch.
It was ready at once, with other entries than its peers'. Once it led, a payment that was in no block was answered `POSTED`. The logs diverged in 7 runs of 10.

**Cause.** A joint start took the date as its term, or the next after the highest known. With that in the future, both branches counted on from the same term, and Raft took their entries for the same.

**Fix.** [SQ765](SQ765-a-clock-that-was-ahead-revived-an-old-log.md) keeps one wrong clock out of the term. Where the term is in the future all the same, a node that is not sure takes a random step of up to a million, as the tester suggested.
Two branches then share a term about once in 100,000 times, if each has a handful of elections.

**Cost.** While the term is in the future, a joint start can take another election, since each node takes its own step.

**Test.** `replication.TestBranchesFromOneBackupTakeDifferentTerms`. Since [the fence](../fence.md), the step is always random. With the fix the logs agreed in all of 5 runs on real processes, 4 of them with all three clocks ahead.

Second reading: with right clocks, eight staggered joint starts left the term in the past, four of them beside a node of 0.3.0.
By reading, such a node takes the latest proposal, so a newer one that hears its term first can take a random step though all clocks are right. That did not show.
