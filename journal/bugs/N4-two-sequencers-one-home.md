# N4: two sequencers opened one home

Status: fixed

- **How it showed.** The second wrote to the live log.
- **Cause.** The folder had no lock.
- **Fix.** The second is refused.
- **Test.** `sequencer.TestASecondSequencerIsKeptOffTheDisk`. With the fix undone, the run sees both write.
- **Cost.** None that was measured.
- **Other options, failed attempts and later readings:** [users-again](../users-again.md), [failed-before](../failed-before.md).
