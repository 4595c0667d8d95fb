# N1: sequencers could not return to a ledger that had pruned

Status: fixed

- **How it showed.** All three exited at each start.
- **Cause.** Only verifiers could start from a snapshot.
- **Fix.** All roles share one follower, which starts from a state that a final root vouches for.
- **Test.** `sequencer.TestSequencersComeBackOnALedgerThatPrunes`. With the fix undone, the run sees them exit.
- **Cost.** Sequencers need a source of snapshots in their settings.
- **Other options, failed attempts and later readings:** [one-follower](../one-follower.md), [failed-before](../failed-before.md).
