# UP83: two steps that misled the operator

Status: fixed

| how it showed | cause | fix |
| --- | --- | --- |
| Straight after `decree send`, `configure --remove` said that the node was still a validator. A plain `configure` would have pinned the old set. | A handover needs the new era's first block, and the command returned at the decree's. | It waits for that block, which also shows that the new set works. |
| For the two windows after an old chain's move, `status` said only that no sequencer was ready. | It knew a pause by its block, and the notice comes before that. | It names the move, and says that trade resumes by itself. |

**Tests.** `operate.TestEveryValidatorIsReplacedUnderLoadAndInADispute` and `health.TestTheNoticeOfAMoveIsNamed`.

**Second reading,** on real processes of 86ce690. `configure` worked straight after a decree that only added a validator, and `--remove` straight after one that only removed. Through a lossy move of a chain of b792e2f, `status` named the cause under editions 0 and 1.
But `act` had said that trade would go on under edition 1, where it waits for edition 2. It now says so (`act.TestASignerIsToldWhenTradeGoesOn`).
