# SQ105: A leader that could not be dialled kept the lead

Status: fixed

**Found by** a model tester, on 80eb7e1.

**How it showed.** With incoming connections dropped at the leader, nothing was accepted for as long as that lasted, and no hold followed.

**Cause.** Raft runs on connections that the leader dials, and jobs on those that others dial.

**Fix.** Followers knock at their leader every 400 ms. One that too few have reached for eight rounds, or whose gateways reach only its
peers, hands over, and does not count that time as open. Followers could instead have ignored a leader that they cannot dial. But then
whatever stops new connections alone would stop a group that works.

**A fault of the first fix.** A model tester found that trade was held without end if one follower could open no new connection and the
third node was down, or of an earlier release. A link that still works now counts as reaching the leader, and so does any job that comes
(`TestTradeGoesOnWhileOnlyNewConnectionsToTheLeaderFail`).

**Cost.** Each follower makes 2.5 more TLS handshakes a second. Peers of an earlier release do not knock, so this begins once a majority is
upgraded.

**Test.** `sequencer.TestALeaderThatNoPeerCanDialHandsOver` and `TestALeaderThatNoGatewayCanDialHandsOver`.
