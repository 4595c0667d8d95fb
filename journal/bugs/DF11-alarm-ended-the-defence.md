# DF11: the `diverged` alarm left every later batch undefended

Status: fixed

**How it showed.** A false root of batch 1 became final, and then the true root of batch 2. A false root of batch 3 then became final beside a funded challenger that was in step.
A false alarm would have done the same on a sound chain.

**Cause.** [V2's fix](V2-alarm-switched-off.md) made the alarm, which lasts for good, stop all staking.

**Fix.** The alarm no longer reaches the challenger. That holds back only while the last final root is not its own, which is when its stake would be lost.
Defence resumes only for windows that are still open: a false root whose window closed in the meantime still becomes final.

**Test.** `verifier.TestTheAlarmDoesNotEndTheDefenceOfLaterBatches`. It has no liar, who would have to race the window; the first case, with one, was rerun and won.
It replaces the lines of `TestATrueRootDoesNotHideAnEarlierFalseOne` that asked for no stake.

**Cost.** Payouts go on after a theft, so the last to withdraw bear it. Anybody with a bond could have made those roots final anyway.

Second reading, of the changed test only: the five lines that went had asserted this bug, and the new test asserts the opposite.

Second reading, on a devnet of the open game with each node a process: after a false root of batch 1 and the true one of batch 2, a challenger with the alarm beat a slow liar on batch 3, though it was killed during the duel.
The fix was not undone.
