# D11: a challenger did not say that a long dispute could fill its disk

Status: partly fixed

**How it showed.** By reading: overtime can keep hostile blocks undecided up to the backlog's limit, which came to over 100 GB, and nothing checked the disk.

**Fix.** [Lower caps](S1-caps-too-high-for-one-verifier.md) cut that to about 35 GB. A challenger on a chain that is no devnet works the figure out at its start, and logs a warning if its disk is smaller.

**Test.** `verifier.TestAChallengerSaysAtItsStartIfADisputeCouldFillItsDisk`.

**What is left.** Time, more than disk. Liars who hold a batch undecided can dispute 960 blocks at once, and a pass through those is over three times as long as across a window.
The drill used 61 of 159 clock blocks across 270, so under the slowest work a lone verifier may well lose there, and a false root become final. That is a sum, and has not been run. Nor have thousands of light batches.
`replay.TestNoPassIsLongerThanTheDrillLeavesTimeFor` counts the two passes, and is expected to fail.

More saved states would not help, since duels in every batch still cross the whole journal. What is left to try is a lower backlog limit, or a clock that grows with the undecided weight.

Second reading: the warning is as described. The rest is above.
