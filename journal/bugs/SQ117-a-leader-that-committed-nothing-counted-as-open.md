# SQ117: A leader that could commit nothing counted as open

Status: fixed

**Found by** a model tester of the fixes of SQ105 and SQ108.

**How it showed.** With both followers' disks frozen, no cancel was accepted for 28 s, and no hold followed the thaw.

**Cause.** They answered heartbeats, which is all that Raft's lease asks for, so the session went on.

**Fix.** A leader whose entries have not committed for 4 s stands aside, whatever the cause. The next one sees the gap. A leader whose links
pass only small packets was tried too, but lost the lead within 3 s even before this.

**Cost.** When most disks stall for 4 s, an election follows.

**Test.** `replication.TestALeaderWhoseEntriesDoNotCommitStandsAside`.

**Not reproduced.** A later tester suspected that this still happens. On real processes, with no load, a hold followed each of three
freezes of 30 s.
