# LE761: short stops added up, and halted the ledger

Status: fixed

**How it showed.** A model found it as a tester, on real processes with a shim for each one's time of day. Two of five clocks were 10 minutes behind, and a third validator was away. A right one restarted twice, for 40 s each time.
When the third came back, the ledger halted with all five up. Release 0.3.0 went on: the fixes of [PR3](PR3-wrong-clocks-halt-the-ledger.md) and [LE560](LE560-dates-stood-still-and-then-jumped.md) caused it.

**Cause.** Dates lost the time of each stop. Once a majority of clocks was heard, they jumped by the sum. The returning node did not vote yet, so only two votes backed that date, and the two that were behind refused it.

**Fix,** as the tester suggested. While enough clocks are behind to leave a quorum's votes with no majority, a vote is dated at most 30 s after its block. All honest votes are then within a minute of their median, which every node takes.

**Not taken.** Stepping always, or for one clock that is behind: after a day's stop, dates would be wrong for 96 minutes, and one liar could bring that about.

**Cost.** That is now so with two such clocks, of five or seven.

**Tests.** `comet.TestABlockIsTakenAfterALongStopThoughTwoClocksAreBehind` failed before. See also `TestOneClockOfFiveOrSevenCannotHoldDatesBack`.

Second reading: found [LE770](LE770-votes-on-either-side-of-a-threshold.md), whose fix also ends the cost above. With it the tester's script passed. Seven went on with clocks behind and ahead, two down, and staged stops of an hour and a day. So did five with one of 0.3.0, after a stop of 140 s.
