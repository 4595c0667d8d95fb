# PR3: wrong clocks can halt the ledger

Status: open

**How it shows.** If half of the voting validators' clocks are over a minute ahead of the rest, the ledger can halt until the rest are within a minute of that date.
A model found it by reading: item 10 of [the contradictions](../one-list.md#the-contradictions).

**Cause.** The median of the votes is then the later time. `checkDate` refuses a future date that no majority has reached, so that a minority cannot set it.

**Test.** `comet.TestABlockIsTakenThoughHalfOfTheClocksAreAhead` is expected to fail. It was not staged on real processes, and no fix was tried.
