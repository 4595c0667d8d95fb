# SQ520: A leader that gateways could not dial kept the lead

Status: fixed

**Found by** a model tester, on fccea89.

**How it showed.** A firewall began to drop new connections from the gateways to two sequencers, and one of those came to lead. Every gateway
refused everything for the 30 s that this lasted, and no hold followed.

**Cause.** A sequencer took a gateway's link for news, which is never renewed, as proof that it could be reached. Jobs need a new connection.

**Fix.** A gateway that has had no link for jobs for a second dials every sequencer afresh, each second. So only those that it can dial
still hear it, and the lead goes to one of them. It also says that it has no such link, and then does not count as a way in for cancels.

**Tests.** `sequencer.TestALeaderThatGatewaysReachOnlyByOldConnectionsHandsOver` and `TestAGatewayThatCannotPassOnJobsIsLost`. In the
tester's case the cancel is now taken after 3.4 s.

**Cost.** One handshake a second with each sequencer, while a gateway has no leader. Gateways of earlier releases keep the bug.

Second reading: in the tester's case the cancel was taken after 3.6 s. A killed leader, a rolling restart and gateways of 0.3.0 caused no needless handover.
