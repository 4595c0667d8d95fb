# SE13: disks from two histories of the earlier release were taken for one

Status: fixed

**How it showed.** Release b792e2f wrote all three disks, one of them before a wipe, and they first meet as the sequencers are upgraded.
The stray node took its peers' new entries on top of its own old ones. If its log ended in the higher term it won instead, and what the others had accepted was lost.

**Cause.** That release counts terms from 1 in each history, and Raft compares only an entry's index and term.

**What failed first.** Followers compared the bytes of such entries with the leader's. That comes after the election, so an abandoned log could still win. It could not compare
a snapshot, and a follower on the earlier release compared nothing. Letting two logs overrule a third loses committed entries when one of the two is an ordinary backup.

**Fix.** No two old logs meet in Raft. A node whose log ends in such a term hears every peer first. If one has a newer log, it sets its own aside. Otherwise each reads its log against the ledger's last chunk,
and reports whether it holds that chunk, how many frames follow, and their hash. The node that finds every other list to be a prefix of its own says so, and the others set theirs aside. So reports stay small however much is unposted.
If there is no such node, all wait and say why, and the operator answers by moving logs away. The comparison in followers is deleted.

A peer whose report shows the earlier release gets no Raft traffic. Reports are asked for only every 400 ms, so a leader also asks just before it names an old entry as the one to build on.

**Tests.** In `replication`: `TestOfOldLogsTheOneWithEveryUnpostedFrameIsKept`, `TestOldLogsThatBothFitTheLedgerWaitForTheOperator` and `TestANodeOfTheEarlierReleaseIsSentNothing`.
`e2e/released` runs it on the real logs of both old releases.

**Cost.** All sequencers must be upgraded together, and need the ledger for their first start. Moving the chain asks for that anyway. For a moment only one disk has the unposted frames in service, so the others are renamed and not deleted.

**A race in the fix.** The leader learnt a peer's release from its reports, and under load Raft reached a restored node first and gave it an entry. Now every Raft connection waits for a report, which is asked for while it is dialled.
