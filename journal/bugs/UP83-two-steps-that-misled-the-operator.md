# UP83: two steps that misled the operator

Status: fixed

| how it showed | cause | fix |
| --- | --- | --- |
| Straight after `decree send`, `configure --remove` said that the node was still a validator. A plain `configure` would have pinned the old set. | A handover needs the new era's first block, and the command returned at the decree's. | It waits for that block, which also shows that the new set works. |
| For the two windows after an old chain's move, `status` said only that no sequencer was ready. | It knew a pause by its block, and the notice comes before that. | It names the move, and says that trade resumes by itself. |

**Tests.** `operate.TestEveryValidatorIsReplacedUnderLoadAndInADispute` and `health.TestTheNoticeOfAMoveIsNamed`.
