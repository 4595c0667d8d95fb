# SQ109: A follower that had lost the ledger gave an old height to count from

Status: fixed

**Found by** a model tester, on 80eb7e1.

**How it showed.** A payment that was good for 30 blocks from the height in `NextSequence` was accepted, and expired.

**Cause.** The nonces in that answer were the leader's, and the height the follower's own.

**Fix.** A follower that lacks a block which its leader had eight knocks ago answers `NextSequence` and `FindSigner` as `unavailable`, and
calls no key unknown.

**Cost.** Those callers must try another node.

**Test.** `sequencer.TestAFollowerThatHasLostTheLedgerGivesNoOldHeight`.
