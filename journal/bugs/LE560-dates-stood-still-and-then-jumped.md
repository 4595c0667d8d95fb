# LE560: dates stood still, then jumped and halted the ledger

Status: fixed

**How it showed.** A model found it in a second reading of [PR3](PR3-wrong-clocks-halt-the-ledger.md), whose fix caused it. No release has it.
Two of five clocks were 10 minutes behind, and a third validator was away for 70 s. One block after its return, the two refused every proposal. With that fix left out, the ledger went on.
That was four engines on real sockets, with a mock as the fifth. Real processes on one machine share a clock.

**Cause.** The two right clocks had no majority, so dates stood still. A validator that comes back reports its clock before it votes. The two then dated their votes 70 s after the last block, and only two votes backed that date.

**Fix.** A node with no majority carries the last agreed date forward by its uptime, at most 30 s past the last block. That gives the right date whether the wrong clocks are ahead or behind. After a restart it begins at the last block's date.

**Not taken.** Counting only validators that vote: one that has just caught up often misses its first block. A fixed step for each block: clocks that are ahead would drag the dates along.

**What is left.** With wrong clocks on half of those that vote, a restart of a right one loses the time for which the ledger stood. We thought that this needed a stop of over a minute, but short ones added up: [LE761](LE761-short-stops-added-up-and-halted-the-ledger.md).

**Test.** `comet.TestDatesRunOnThoughTwoClocksAreBehindAndAValidatorIsDown` failed before. The first case now passes too.

Second reading, of the code only: nothing found. CometBFT locks a block before every precommit for one, so `voteDate` always has it.
