# SE13: disks from two histories of the earlier release were taken for one

Status: partly fixed

**How it showed.** This is what SQ2's fix left. Release b792e2f wrote all three disks, one of them before a wipe, and they first meet as the sequencers are upgraded.
The stray node took its peers' new entries on top of its own old ones, so logs differed.

**Cause.** That release counts terms from 1 in each history, and Raft compares only an entry's index and term.

**Fix.** A follower builds on such an entry only once the leader has sent it a command that it already has. It refuses appends until then, so the leader goes back an entry at a time.
If the bytes differ, it drops its log. A leader of either release does its part.

**Tests.** In `replication`: `TestTwoHistoriesOfAnEarlierReleaseAreToldApart` and `TestALogOfAnEarlierReleaseIsKeptOnceItHasBeenCompared`.

**Cost.** A refused append or two after a start on such a log.

**What is left.** If the stray log ends in the higher term, it wins, and the other two drop theirs. What they had accepted and not posted is lost, and the log takes a new id, so clients send it again.
`TestOfTwoHistoriesOfAnEarlierReleaseTheMajoritysIsKept` shows it, as a known bug. The comparison cannot mend that: it comes after the election, and the earlier release's reports have nothing to compare before it.
Nor can a log be compared if it, or the leader's, has no command left from before the upgrade, only a snapshot.
Those cases need a backup to be restored before the first upgraded sequencer has joined.

Second reading: the follower makes the comparison, so a stray node that still runs b792e2f makes none. If it takes an append from an upgraded leader, the logs can still differ in silence.
`TestALeaderDoesNotBuildOnAnotherHistoryAtANodeOfTheEarlierRelease` shows it, as a known bug, with plain Raft in place of that release. The upgrade steps say to upgrade a restored node before it starts.

**Rejected, on paper.** The leader cannot read that release's log, so it could only refuse every follower that runs it. Each upgrade would then stop the service while its second node is down.
Letting two logs that agree overrule a third of a higher term loses committed entries when one of the two is an ordinary backup.
