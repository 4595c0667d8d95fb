# PR3: wrong clocks can halt the ledger

Status: partly fixed

**How it shows.** If half of the voting validators' clocks are over a minute ahead of the rest, the ledger can halt until the rest are within a minute of that date.
A model found it by reading: item 10 of [the contradictions](../one-list.md#the-contradictions).

**Cause.** The median of the votes is then the later time. `checkDate` refuses a future date that no majority has reached, so that a minority cannot set it.

No later round can change those votes, so every proposal is refused.

**Fix.** Validators report their time of day. A node does not date its precommit by a clock that is over 30 s past the latest time that a majority of all validators has reached. So honest votes give a date that `checkDate` takes. Who may vote, and for what, is unchanged.

**Cost.** Reports have one more field; a node that sends none counts as agreeing.

**Not taken.** The lower median: CometBFT's proposer always builds with the upper one, and two of seven could pick it (N8).

**Tests.** `comet.TestTheLedgerGoesOnThoughHalfOfTheClocksAreAhead` runs four engines, and halted before. See also `TestOnlyAMajorityOfAllValidatorsSetsANodesDateBack`. It was not staged on real processes, which share one clock.

**Second fix.** [LE761](LE761-short-stops-added-up-and-halted-the-ledger.md) has dates move in steps while enough clocks are behind. That covers a majority that jumps ahead, and a long outage.

**What is left.** One clock that is behind does not start those steps, or one liar could hold dates back. So after an outage of over a minute, a liar that reports a right clock and votes with that one can leave a date that only two of five have reached. `comet.TestABlockIsTakenThoughHalfOfItsVotesAreDatedAhead` has those votes, and is expected to fail.

Second reading: the fix caused a new halt, [LE560](LE560-dates-stood-still-and-then-jumped.md), which is fixed. Five real nodes, two of them of 80eb7e1, took one another's reports and dates through kills and pauses.
