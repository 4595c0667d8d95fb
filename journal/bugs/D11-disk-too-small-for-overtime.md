# D11: a challenger did not say that a long dispute could fill its disk

Status: partly fixed

**How it showed.** By reading: overtime can keep hostile blocks undecided up to the backlog's limit, which came to over 100 GB, and nothing checked the disk.

**Fix.** [Lower caps](S1-caps-too-high-for-one-verifier.md) cut that to about 35 GB. A challenger on a chain that is no devnet works the figure out at its start, and logs a warning if its disk is smaller.

**Test.** `verifier.TestAChallengerSaysAtItsStartIfADisputeCouldFillItsDisk`.

**What is left.** No drill has held overtime up to the limit, where a pass through the journal is over three times as long as across a window. Nor has one had thousands of light batches undecided.
