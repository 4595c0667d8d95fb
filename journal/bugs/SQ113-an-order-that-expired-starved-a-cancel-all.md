# SQ113: A stranger's order that expired starved a maker's cancel-all

Status: fixed

**Found by** a model tester, on 80eb7e1.

**How it showed.** `order cancel-all` with no verifier sent 65 transactions, which removed 32 of 400 orders in all.

**Cause.** A transaction gets the gas that the preview saw it use. There an order had taken the quotes, and it then expired.

**Fix.** A cancel-all gets at least the gas for the orders that it would find in the posted state, and for the account's in the
backlog, of which the leader keeps a list. Giving each cancel-all the most would let 1,100 of them fill a block.

**A fault of the first fix.** It counted those orders for every cancel-all, even one that had expired or followed another. A model tester had a
light payer refused with four keys' repeats. Each order now counts once in a block (`TestRepeatedCancelAllsDeclareWorkForEachOrderOnce`).

**Cost.** The leader walks an account's posted orders in each block that has a cancel-all of them. With the list of unposted
orders and SQ130's counters, `BenchmarkLeader` accepted 423,000, 443,000 and 522,000 a second, against 550,000, 496,000 and 540,000: 3 to 23%
fewer. Those ran in turn on three cores of a busy machine, with `-accounts 100000 -txs 400000`, so each lasted under a second.

**Test.** `leader.TestAStrangersOrderThatExpiresStarvesNoCancelAll`, and
`TestAStrangersOrderThatExpiresStarvesNoCancelAllOfOrdersThatAreNotPostedYet`.

**Second reading.** The code was read, and no fault found. It was not run.
