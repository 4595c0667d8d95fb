# SQ521: A change of leader hid 3 s of an outage of the gateways

Status: fixed

**Found by** a model tester, on fccea89.

**How it showed.** Every gateway was down for 10.6 s, and the lead changed meanwhile. No hold followed, and the first order took a stale quote.

**Cause.** A loss takes 3.2 s to notice, and until then the leader writes in the log that it is open. It took that back only in its memory.
The next leader also counted no silence from before its own start.

**Fix.** The leader writes the earlier time in the log. A new leader counts a silence from as early as 3.2 s before the log's last time, in
case the last one had yet to notice. The log's format is as it was.

**Test.** `leader.TestAChangeOfLeaderHidesNoneOfASilence`. In the tester's case the order now answers `reopening`.

**Cost.** While the gateways are down and clients go round them, a new leader's needless hold takes 3.2 s less of idleness.

Second reading: the tester's case answered `reopening`. No needless hold followed a killed leader, a rolling restart, or every sequencer being down for 3 s.
