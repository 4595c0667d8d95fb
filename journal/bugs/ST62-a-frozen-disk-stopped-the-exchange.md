# ST62: a frozen disk stopped the exchange, and `status` said healthy

Status: fixed

- **Showed:** `fsfreeze` on the leading sequencer's disk. Nothing was accepted for 120 s.
- **Cause:** the leader timed only its syncs, and a frozen file system holds the write before them.
- **Fix:** it times every change to its log. Every role also tries its disk once a second, so `status` names a frozen one that nothing writes to. The same payment then took 4 s.
- **Test:** `replication.TestLeaderWhoseWritesAreBlockedStandsAside`, `verifier.TestAChallengerWinsOnAFrozenDisk`, and the fault `frozen-disk`.

Second reading: the checker froze both challengers, and they lost on the clock, since a duel waited for its batch's journal to be written. [Stalls](../stalls.md) has that fix, and the wrong root that its first form caused.

Third reading: with two of three sequencers' disks frozen nothing was accepted, but `status` said that the cluster works, and exited with 6. It went by any one ready sequencer, and the third still heard its leader.
It now exits with 7 unless most can write (`health.TestAClusterIsStuckOnceMostSequencersCannotWrite`).
