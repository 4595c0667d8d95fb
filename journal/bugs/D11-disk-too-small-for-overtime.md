# D11: a long dispute could fill a challenger's disk, or outlast its clock

Status: fixed

**How it showed.** By reading: overtime could keep hostile blocks undecided up to the backlog's limit, which came to over 100 GB, and nothing checked the disk.
A second reading added time. Liars could dispute 960 blocks at once, and a pass through those is over three times as long as the drill's, which had used 61 of 159 clock blocks across 270. That was a sum, and was never run.

**Cause.** The limit was counted in blocks at the floor, and sized so that a crowd would not stop a full chain.

**Fix.** [Lower caps](S1-caps-too-high-for-one-verifier.md), and a limit of 360 blocks at the caps. A challenger on a chain that is no devnet works out the disk that this can take, and says at its start if it has less.
It does not refuse to start, since that would leave the chain with no defender at all. More saved states would not have helped, since duels in every batch still cross the whole journal.

**Tests.** `ledger.TestNoMoreWorkIsUndecidedThanTheDrillHasCovered`, `TestFortyThousandASecondFlowThroughACrowdOrALateRoot`, `replay.TestNoPassIsLongerThanTheDrillLeavesTimeFor` and `verifier.TestAChallengerSaysAtItsStartIfADisputeCouldFillItsDisk`.

**The drill** passed once in overtime, with seed 894136068: 201 false roots across a full backlog, and a restart, used 59 of 159 clock blocks. It was not run that way on the old limit, with `--padding`, or over thousands of light batches.

**Cost.** At 40,000 a second, an undecided batch stops new transactions after 33 minutes, where it took 100. A crowd that stretches every window can hold the exchange to about 47,000 a second.

Second reading, by a tester: a real chain with small caps, loaded past them for 550 blocks, was never slowed while its batches were decided on time. With no challenger it slowed at block 389, stopped at 416,
and went on once batch 1 was final. Nothing accepted was lost. It also found [CL22](CL22-clients-refused-the-inbox-reserve.md).
