# ER203: History was given up on a pruned ledger while its blocks could still be had

Status: partly fixed

**How it showed.** In second readings of [VE22](VE22-a-slow-archive-kept-followers-out.md) and [VE62](VE62-history-was-dropped-before-the-first-pruning.md). A returning verifier skipped blocks that one sound node was giving it. Setting `keep_blocks` ended a refill for good.

**Cause.** Every follower had a challenger's deadline, and pruning asked nobody.

**Fix.** A verifier with no key takes no shortcut while it gains on the ledger at all. A ledger node that still has block 1 does not begin to prune while a listed verifier is refilling.

**Cost.** A lone faulty keeper can keep such a verifier catching up for longer. Pruning begins later.

**Left.** A verifier with a key still puts its defence first. One that has no room for its old history holds up no pruning.

**Tests.** `follow.TestAFollowerTakesASnapshotIfTheOnlyNodeWithItsBlocksIsSlow` and `verifier.TestPruningDoesNotBeginUnderARefill`.

Second reading: what is left is now a known issue. `verifier.TestPruningDoesNotBeginWhileAVerifierHasNoRoomForItsHistory` is expected to fail.

Weighed, and not built: letting a verifier with no room hold up pruning. History fills any disk in the end, so the ledger's would then fill too, and it would halt. Nor would the blocks be safe, since that verifier goes on dropping its oldest once pruning has begun.
