# SQ112: One key's fill-or-kill orders had everybody refused for 20 s

Status: fixed

**Found by** a model tester, on 80eb7e1.

**How it showed.** 16,384 orders that the book could not fill, sent for no fee, made a backlog of 15.5 blocks where the limit is 4.

**Cause.** Admission counted each order's fixed gas, which is 4, and it then declared 4,096.

**Fix.** The builder reports the real gas, which counts for the backlog and against the key. The session stops, even within a request, while
more waits to be run than would fit at 4,096 each. Limiting what it takes from its queue would not do, since one transaction can release
thousands that came early. Counting every order at its worst would refuse honest bursts. The share that a key may have also falls as the
last block fills, so many keys do no better, which SQ7 had left. That attack now makes 3.2 blocks, and nobody else is refused.

**Cost.** A saturated leader has smaller batches. `BenchmarkLeader` with 300,000 accounts and 1.5 million transactions, on four cores of a
busy machine, took 314,000 to 336,000 a second before and 260,000 to 310,000 after, in three alternating runs that include SQ113's fix. With
`-width 4 -work 6000000` it took 332,000 to 394,000, and then 265,000 to 316,000.
On 8 cores with 3 million accounts [it costs about half](../cost-of-0.4.0.md).

**Test.** `leader.TestOrdersThatOnlyLookAtABookLeaveRoomForAModestUser`.
