# D1: wrong marks made a lane do far more than was paid for

Status: fixed

**How it showed.** In a verifier it does not: a lane stops at each frame's declared work. In a leading sequencer, 256 unfunded orders
of 500 lots, which pay 1,024 units, cost a lane a million. A batch may be 64 times that, and the debt then kept the leader on one core.

**Cause.** Transactions that the leader tries have declared nothing, so a lane gave each its whole allowance before any mark was tested.

**Fix.** For each 256 of them, a lane stops after a frame's work and twice what they are sure to pay. Those then run alone.

**Tests.** In `execute`: `TestALaneThatTriesTransactionsDoesLittleMoreThanTheyAreSureToPay`, which without the fix wastes 75 times
its limit, and `TestALaneDoesNoMoreThanItsFramesDeclare`.

**Cost.** A leader runs groups of long sweeps on one core, after one attempt.

Second reading: funded sweeps of four times the bound come out as they do in order (`TestTriedSweepsThatPassALanesBoundAreNotCutShort`). Nothing found.
