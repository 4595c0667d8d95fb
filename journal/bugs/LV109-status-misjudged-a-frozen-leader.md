# LV109: `status` misjudged a frozen leader

Status: fixed

- **Found by** two model testers, on 80eb7e1.
- **Showed:** while a leader with a frozen disk kept the lead, `status` said that the cluster worked. Once another had taken over, it showed two leaders.
- **Cause:** it assumed that a frozen minority loses the lead, and printed each node's own word for its role. A frozen node cannot record the new term.
- **Fix:** a ready sequencer counts only if the leader that it names is not frozen. A leader of an earlier term is shown as `former leader`.
- **Cost:** none.
- **Test:** `health.TestAFrozenLeaderStopsTheClusterUntilAnotherTakesOver`.
